//! The file in which a configuration collects its approvals.

use serde::{Deserialize, Serialize};
use shardnote_protocol::{
    configuration::{ApprovalScope, ApprovedConfiguration, Configuration},
    digest::Digest,
    network::Network,
    signature::Signature,
};

#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "TextForm", into = "TextForm")]
pub(super) struct Proposal {
    /// The digest of the root's last recovery record. With another one, the approvals count nowhere.
    pub root_record: Option<Digest>,
    pub approved: ApprovedConfiguration,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct TextForm {
    root_record: Option<Digest>,
    approvals: Vec<(u8, Signature)>,
    configuration: Configuration,
}

impl Proposal {
    pub fn get_scope(&self, network: &Network) -> ApprovalScope {
        ApprovalScope {
            network_id: *network.genesis.id(),
            root_record: self.root_record,
        }
    }
}

impl From<TextForm> for Proposal {
    fn from(text: TextForm) -> Self {
        Self {
            root_record: text.root_record,
            approved: ApprovedConfiguration {
                approvals: text.approvals,
                configuration: text.configuration,
            },
        }
    }
}

impl From<Proposal> for TextForm {
    fn from(proposal: Proposal) -> Self {
        Self {
            root_record: proposal.root_record,
            approvals: proposal.approved.approvals,
            configuration: proposal.approved.configuration,
        }
    }
}

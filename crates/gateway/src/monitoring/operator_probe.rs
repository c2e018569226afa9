//! Asks the gateways of all public operators for their health, as an entry gateway connects to them.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use shardnote_api::GatewayClient;
use shardnote_health::Health;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::committee::OperatorGateways;

const TIMEOUT_EPOCHS: u32 = 5;
/// An operator is unreachable after this many rounds in a row without an answer.
const MAX_FAILURE_COUNT: u32 = 2;

/// The health of each gateway of one operator that answers, or `None` before the first result.
type Answers = Option<Vec<Health>>;

pub struct OperatorProbes {
    /// By operator name.
    answers: BTreeMap<String, watch::Receiver<Answers>>,
    /// Set if this gateway's operator is public.
    own_name: Option<String>,
    _tasks: JoinSet<Infallible>,
}

impl OperatorProbes {
    /// Asks each gateway once per `epoch`, until the result is dropped.
    pub fn start(operators: &[OperatorGateways], epoch: Duration) -> Self {
        let (mut answers, mut tasks) = (BTreeMap::new(), JoinSet::new());
        for operator in operators {
            let (sender, receiver) = watch::channel(None);
            tasks.spawn(poll_gateways(operator.clients.clone(), epoch, sender));
            answers.insert(operator.name.clone(), receiver);
        }
        let own_operator = operators.iter().find(|operator| operator.is_own);
        Self {
            answers,
            own_name: own_operator.map(|operator| operator.name.clone()),
            _tasks: tasks,
        }
    }

    pub fn own_name(&self) -> Option<&String> {
        self.own_name.as_ref()
    }

    /// Returns for each other operator whether it is reachable, or has not failed yet.
    pub fn get_peer_reachability(&self) -> BTreeMap<String, bool> {
        (self.answers.iter())
            .filter(|(name, _)| Some(*name) != self.own_name.as_ref())
            .map(|(name, answers)| {
                let has_failed = answers.borrow().as_ref().is_some_and(Vec::is_empty);
                (name.clone(), !has_failed)
            })
            .collect()
    }

    /// Returns the answers by operator name, once each operator has a result. `own_health` replaces
    /// a missing answer of the own operator, because a gateway may have no route to its public URL.
    pub fn list_answers(&self, own_health: &Health) -> Option<BTreeMap<String, Vec<Health>>> {
        let answers = self.answers.iter().map(|(name, answers)| {
            let mut answers = answers.borrow().clone()?;
            if answers.is_empty() && Some(name) == self.own_name.as_ref() {
                answers.push(own_health.clone());
            }
            Some((name.clone(), answers))
        });
        answers.collect()
    }
}

async fn poll_gateways(
    clients: Vec<GatewayClient>,
    epoch: Duration,
    sender: watch::Sender<Answers>,
) -> Infallible {
    let mut failure_count = 0u32;
    loop {
        let requests =
            (clients.iter()).map(|client| timeout(epoch * TIMEOUT_EPOCHS, client.get_health()));
        let answers = Vec::from_iter(join_all(requests).await.into_iter().flatten().flatten());
        failure_count = match answers.is_empty() {
            true => failure_count.saturating_add(1),
            false => 0,
        };
        if !(1..MAX_FAILURE_COUNT).contains(&failure_count) {
            sender.send_replace(Some(answers));
        }
        sleep(epoch).await;
    }
}

//! The frozen rules for the cited certificates of releases up to 0.3.0 (rule CERT-5).

use std::borrow::Cow;

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::{
    certificate::{
        Certificate, CertificateError, Position,
        legacy::{LAST_LEGACY_VERSION, TRANSITION_BLOCK_COUNT, list_applied_changes, verify_votes},
    },
    chain::ChainId,
    digest::Digest,
    genesis::{Genesis, MAX_FAULTY_COUNT},
    key_change::{
        KeyChange, Seats, compute_last_id, count_changes,
        legacy::{LegacySeats, ReplacedSeat},
    },
};

/// Rule BLOCK-3, up to block version 3.
pub(super) const MAX_BLOCK_CHANGE_COUNT: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct LegacyCommittee {
    seats: LegacySeats,
    /// The last replaced keys, newest first, each with the last height that it may sign.
    replaced_seats: Vec<(ReplacedSeat, u64)>,
}

/// Makes a `certificate` that carries all its changes carry only those after the first `recorded_count`.
pub(super) fn convert_to_format_2(certificate: &mut Cow<'_, Certificate>, recorded_count: usize) {
    if certificate.format() == 1 && certificate.is_legacy() {
        let changes = list_applied_changes(certificate).to_vec();
        let certificate = certificate.to_mut();
        certificate.last_change = compute_last_id(&changes);
        certificate.has_format_2 = certificate.last_change.is_some();
        certificate.key_changes = changes.get(recorded_count..).unwrap_or_default().to_vec();
    }
}

impl LegacyCommittee {
    pub fn new(genesis: &Genesis, chain: ChainId) -> Result<Self, CertificateError> {
        Ok(Self {
            seats: LegacySeats::new(genesis, chain)?,
            replaced_seats: Vec::new(),
        })
    }

    pub fn chain(&self) -> ChainId {
        self.seats.chain()
    }

    pub fn count_changes(&self) -> usize {
        count_changes(self.seats.last_change())
    }

    pub fn convert_seats(&self) -> Seats {
        self.seats.clone().into()
    }

    /// Applies the `changes` that the certificate of the block at `height` carries.
    pub fn apply_changes(
        &mut self,
        genesis: &Genesis,
        changes: &[KeyChange],
        height: u64,
    ) -> Result<(), CertificateError> {
        let last_height = height.saturating_add(TRANSITION_BLOCK_COUNT);
        for change in changes {
            let seat = self.seats.apply_change(genesis, change)?;
            self.replaced_seats.insert(0, (seat, last_height));
            self.replaced_seats.truncate(MAX_FAULTY_COUNT);
        }
        Ok(())
    }

    /// Verifies `certificate` without the changes after the one that it names, as far as their old keys
    /// may still sign at `position`.
    pub fn verify_certificate(
        &self,
        genesis: &Genesis,
        certificate: &Certificate,
        block_digest: &Digest,
        Position {
            height, version, ..
        }: Position,
    ) -> Result<(), CertificateError> {
        let mut seats = Cow::Borrowed(&self.seats);
        let mut replaced_seats = self.replaced_seats.iter();
        let is_replaced = |seats: &LegacySeats, signer_index| {
            count_changes(seats.find_needed_change([signer_index].into_iter()))
                > count_changes(certificate.last_change)
        };
        while let Some(signer_index) = certificate
            .signer_indexes()
            .find(|&index| is_replaced(&seats, index))
        {
            let (seat, _) = (replaced_seats.next())
                .filter(|(_, last_height)| height <= *last_height && version <= LAST_LEGACY_VERSION)
                .ok_or(CertificateError::ReplacedKey {
                    signer_index,
                    height,
                })?;
            seats.to_mut().restore_seat(seat);
        }
        verify_votes(certificate, genesis, &seats, block_digest, version)
    }
}

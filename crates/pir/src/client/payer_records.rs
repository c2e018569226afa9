//! Reads payer records of the home shard: first the manifest of its payer tables, then their rows.

use rand::CryptoRng;
use shardnote_protocol::impl_redacted_debug;

use super::{
    Call, Capacity, Exchange, Manifest, Operators, QueryError,
    manifest::{AttestedManifest, ManifestCall},
    rows::RowExchange,
};
use crate::{
    manifest::TableId,
    messages::ManifestSubject,
    table::{PAYER_ROW_RECORD_COUNT, PayerCiphertext},
};

/// Locates the payer record of an output among those of its source shard.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct PayerRecordId {
    pub(super) page_index: u64,
    pub(super) record_index: u64,
}

impl_redacted_debug!(PayerRecordId);

struct PayerRecordExchange {
    manifest_call: ManifestCall,
    ids: Vec<PayerRecordId>,
    capacity: Capacity,
    /// Once the manifest has arrived: the read, and the row of each id that the tables have.
    rows: Option<(RowExchange, Vec<Option<u64>>)>,
}

impl Manifest {
    /// Starts reading the payer records with `ids`, which must be from this manifest's slices of
    /// the home shard. The output has one ciphertext for each id.
    pub fn fetch_payer_records(
        &self,
        ids: &[PayerRecordId],
        capacity: Capacity,
    ) -> impl Exchange<Output = Vec<PayerCiphertext>> + use<> {
        let subject = ManifestSubject::PayerRecords(self.attested.id);
        PayerRecordExchange {
            manifest_call: ManifestCall::new(subject, self.home_shard),
            ids: ids.to_vec(),
            capacity,
            rows: None,
        }
    }
}

impl PayerRecordExchange {
    fn plan_rows(&mut self, manifest: &AttestedManifest) {
        let tables = manifest.contents.list_page_tables();
        let find_row = |id: &PayerRecordId| {
            let page_offset = id.page_index.checked_sub(manifest.contents.first_page)?;
            let rows = tables.get_table_rows(page_offset.try_into().ok()?)?;
            let row_index = rows.start + id.record_index / PAYER_ROW_RECORD_COUNT as u64;
            rows.contains(&row_index).then_some(row_index)
        };
        let id_rows: Vec<_> = self.ids.iter().map(find_row).collect();
        let row_indexes = id_rows.iter().flatten().copied().collect();
        let rows = RowExchange::new(
            manifest,
            TableId::Pages,
            tables,
            &row_indexes,
            self.capacity,
        );
        self.rows = Some((rows, id_rows));
    }
}

impl Exchange for PayerRecordExchange {
    type Output = Vec<PayerCiphertext>;

    fn create_call(
        &mut self,
        operators: &Operators,
        rng: &mut impl CryptoRng,
    ) -> Result<Option<Call>, QueryError> {
        match &mut self.rows {
            Some((rows, _)) => rows.create_call(operators, rng),
            None => self.manifest_call.create_call(operators, rng).map(Some),
        }
    }

    fn accept_reply(&mut self, reply: &[u8]) -> Result<(), QueryError> {
        if let Some((rows, _)) = &mut self.rows {
            return rows.accept_reply(reply);
        }
        let manifest = self.manifest_call.verify_reply(reply)?;
        self.plan_rows(&manifest);
        Ok(())
    }

    fn finish(self) -> Result<Self::Output, QueryError> {
        let (rows, id_rows) = self.rows.ok_or(QueryError::Incomplete)?;
        let payloads = rows.finish()?;
        let records = self.ids.iter().zip(id_rows).map(|(id, row_index)| {
            let offset = id.record_index as usize % PAYER_ROW_RECORD_COUNT;
            payloads
                .get(&row_index?)?
                .as_chunks()
                .0
                .get(offset)
                .copied()
        });
        records
            .collect::<Option<_>>()
            .ok_or(QueryError::InvalidReply)
    }
}

//! Reads rows of any table by index.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rand::CryptoRng;
use shardnote_protocol::{digest::Digest, encoding::encode};

use super::{
    Call, Exchange, Operators, QueryError, QueryKeys, decode_reply,
    manifest::AttestedManifest,
    plan::{Capacity, PlannedQuery, list_spans, plan_queries, select_shape},
};
use crate::{
    manifest::{ManifestId, TableId},
    messages::{Method, QueryRequest, QueryShares, Span},
    shape::Shape,
    table::TableSequence,
};

/// Verified payloads by row index.
pub(super) type Payloads = BTreeMap<u64, Vec<u8>>;

/// Its output has the requested rows, and all rows of the spans that were sent whole.
pub(super) struct RowExchange {
    manifest: ManifestId,
    manifest_digest: Digest,
    table: TableId,
    tables: TableSequence,
    shape: Shape,
    /// The rows to read, until the first call plans `queries`.
    unplanned_rows: Option<BTreeSet<u64>>,
    queries: VecDeque<PlannedQuery>,
    /// Those of the newest call, until its reply arrives.
    keys: Option<QueryKeys>,
    payloads: Payloads,
}

/// Converts the rows of a [`RowExchange`] with `decode`. Without `rows` it makes no call.
pub(super) struct DecodingExchange<F> {
    pub rows: Option<RowExchange>,
    pub decode: F,
}

impl RowExchange {
    /// `tables` are those of `table`, and hold all of `row_indexes`.
    pub fn new(
        manifest: &AttestedManifest,
        table: TableId,
        tables: TableSequence,
        row_indexes: &BTreeSet<u64>,
        capacity: Capacity,
    ) -> Self {
        Self {
            manifest: manifest.id,
            manifest_digest: manifest.digest,
            table,
            shape: select_shape(&tables, row_indexes, capacity),
            unplanned_rows: Some(row_indexes.clone()),
            queries: VecDeque::new(),
            tables,
            keys: None,
            payloads: Payloads::new(),
        }
    }

    pub fn is_sent_whole(&self) -> bool {
        list_spans(&self.tables).all(|(_, rows)| self.shape.is_sent_whole(&rows))
    }

    fn get_span(&self, query: &PlannedQuery) -> Span {
        Span {
            manifest: self.manifest,
            table: self.table,
            span_index: query.span_index,
        }
    }

    fn open_answer(&self, keys: Option<QueryKeys>, mut answer: Vec<u8>) -> Option<Payloads> {
        let query = self.queries.front()?;
        let row_size = self.tables.row_size();
        let row_count = (query.shape).map_or(query.row_count(), |shape| shape.answer_row_count());
        if answer.len() != row_count * row_size {
            return None;
        }
        let open_row = |row_index, row: &[u8]| {
            Some((row_index, self.tables.open_row(row_index, row)?.to_vec()))
        };
        let Some(shape) = query.shape else {
            let rows = query.span_rows.clone().zip(answer.chunks(row_size));
            return rows
                .map(|(row_index, row)| open_row(row_index, row))
                .collect();
        };
        for key in keys? {
            key.apply_mask(
                self.manifest_digest,
                self.get_span(query),
                shape,
                &mut answer,
            );
        }
        let rows = query
            .targets
            .iter()
            .zip(query.solve_answer(shape, &answer)?);
        rows.map(|(target, row)| open_row(target.row_index, &row))
            .collect()
    }
}

impl Exchange for RowExchange {
    type Output = Payloads;

    /// Rule LIGHT-1: any 3 of the 4 shares are pseudorandom.
    fn create_call(
        &mut self,
        operators: &Operators,
        rng: &mut impl CryptoRng,
    ) -> Result<Option<Call>, QueryError> {
        if let Some(row_indexes) = self.unplanned_rows.take() {
            self.queries = plan_queries(&self.tables, row_indexes, self.shape, rng).into();
        }
        let Some(query) = self.queries.front() else {
            return Ok(None);
        };
        let (span, mut shares) = (self.get_span(query), None);
        if let Some(shape) = query.shape {
            let (keys, peers) = operators.generate_keys(rng)?;
            let layout = query.get_layout(&self.tables, shape);
            let mut explicit_share = query.build_selections(&layout, shape);
            for key in &keys {
                let peer_share = key.expand_selections(self.manifest_digest, &layout, span, shape);
                for (word, peer_word) in explicit_share.iter_mut().zip(peer_share) {
                    *word ^= peer_word;
                }
            }
            self.keys = Some(keys);
            shares = Some(QueryShares {
                shape,
                explicit_share,
                peers,
            });
        }
        Ok(Some(Call {
            method: Method::Query,
            request: encode(&QueryRequest { span, shares }),
        }))
    }

    fn accept_reply(&mut self, reply: &[u8]) -> Result<(), QueryError> {
        let keys = self.keys.take();
        let payloads = self.open_answer(keys, decode_reply(reply)?);
        self.payloads
            .extend(payloads.ok_or(QueryError::InvalidReply)?);
        self.queries.pop_front();
        Ok(())
    }

    fn finish(self) -> Result<Payloads, QueryError> {
        let is_complete = self.unplanned_rows.is_none() && self.queries.is_empty();
        (is_complete.then_some(self.payloads)).ok_or(QueryError::Incomplete)
    }
}

impl<T, F: FnOnce(Payloads) -> Option<T>> Exchange for DecodingExchange<F> {
    type Output = T;

    fn create_call(
        &mut self,
        operators: &Operators,
        rng: &mut impl CryptoRng,
    ) -> Result<Option<Call>, QueryError> {
        (self.rows.as_mut()).map_or(Ok(None), |rows| rows.create_call(operators, rng))
    }

    fn accept_reply(&mut self, reply: &[u8]) -> Result<(), QueryError> {
        (self.rows.as_mut().ok_or(QueryError::InvalidReply)?).accept_reply(reply)
    }

    fn finish(self) -> Result<T, QueryError> {
        let payloads = self.rows.map(RowExchange::finish).transpose()?;
        (self.decode)(payloads.unwrap_or_default()).ok_or(QueryError::InvalidReply)
    }
}

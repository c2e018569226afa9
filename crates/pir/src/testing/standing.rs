//! Standing queries to operators in memory.

use std::time::Duration;

use super::{Fault, MemoryOperators};
use crate::{
    messages::{StandingRequest, TickCursor},
    operator::{Cohort, MemberReply, StandingJob, TableError},
    tick::MAC_SIZE,
};

/// One cohort with its sources. An unreachable operator is silent.
pub struct MemoryStandingCall {
    cohort: Cohort<usize>,
    /// The operator index, the job and the next tick of each source.
    sources: Vec<(usize, StandingJob, TickCursor)>,
}

impl MemoryStandingCall {
    /// Starts `requests`, which have one slot count, at the entry gateway with `entry_index`.
    pub fn new(
        operators: &MemoryOperators,
        entry_index: usize,
        requests: Vec<StandingRequest>,
        epoch: Duration,
    ) -> Result<Self, TableError> {
        let after_epoch = requests.iter().map(|request| request.after_epoch).min();
        let cursor = (operators.tables).select_tick_cursor(after_epoch.unwrap_or(0), 0);
        let slot_count = requests[0].count_slots()?;
        let (cohort, job, peer_requests) =
            Cohort::new(requests.into_iter().zip(0..), slot_count, cursor, epoch);
        let mut sources = vec![(entry_index, job, cursor)];
        for request in peer_requests {
            let keys = operators.public_keys();
            let index = keys
                .iter()
                .position(|&key| key == request.keys[0].operator_key);
            let index = index.expect("the request names known operators");
            let job = operators.identities()[index].open_standing_job(&request)?;
            sources.push((index, job, cursor));
        }
        Ok(Self { cohort, sources })
    }

    /// Returns the replies that are due at `now` after the start, each with the index of its request.
    pub fn take_replies(
        &mut self,
        operators: &MemoryOperators,
        now: Duration,
    ) -> Vec<(usize, MemberReply)> {
        for source_index in 0..self.sources.len() {
            if self.poll_source(operators, source_index, now).is_err() {
                self.cohort.fail_source(source_index);
            }
        }
        let mut replies = Vec::new();
        self.cohort.send_replies(now, |&request_index, reply| {
            replies.push((request_index, reply));
            true
        });
        replies
    }

    fn poll_source(
        &mut self,
        operators: &MemoryOperators,
        source_index: usize,
        now: Duration,
    ) -> Result<(), TableError> {
        let (operator_index, job, cursor) = &mut self.sources[source_index];
        let (fault, mut answers) = (operators.get_fault(*operator_index), Vec::new());
        if fault == Some(Fault::Unreachable) {
            return Ok(());
        }
        while let Some(range) = operators.tables.find_tick(*cursor)? {
            cursor.after_epoch = range.epoch;
            answers.extend(operators.tables.answer_tick(range, &[job])?.remove(0));
        }
        for answer in &mut answers {
            match (fault, answer.bytes.get_mut(MAC_SIZE)) {
                (Some(Fault::CorruptAnswers), Some(byte)) => *byte ^= 1,
                (Some(Fault::OtherTables), _) => answer.header.root[0] ^= 1,
                _ => {}
            }
        }
        self.cohort.accept_answers(source_index, answers, now);
        Ok(())
    }
}

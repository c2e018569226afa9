//! Combines the answers of several nodes about one transaction.

use shardnote_api::{SubmitError, SubmitErrorCode, SubmitResult};

use crate::committee::SAMPLE_SIZE;

/// The answers so far. One acceptance is final. A refusal is final only once so many nodes have
/// refused that one of them is correct, so faulty nodes cannot make a wallet abandon a payment.
#[derive(Default)]
pub struct Verdict {
    is_accepted: bool,
    refusals: Vec<SubmitError>,
}

impl Verdict {
    /// Adds one node's answer. `Unavailable` says nothing about the transaction and is ignored.
    pub fn add_answer(&mut self, answer: SubmitResult) {
        match answer {
            Ok(()) => self.is_accepted = true,
            Err(error) if error.code == SubmitErrorCode::Unavailable => {}
            Err(error) => self.refusals.push(error),
        }
    }

    /// Returns how many more refusals make the verdict final; 0 if it is final.
    pub fn count_missing_answers(&self) -> usize {
        if self.is_accepted {
            0
        } else {
            SAMPLE_SIZE.saturating_sub(self.refusals.len())
        }
    }

    /// Whether a node has refused the transaction and none has accepted it.
    pub fn is_disputed(&self) -> bool {
        !self.is_accepted && !self.refusals.is_empty()
    }

    /// Whether the refusals so far depend on the nodes' load, so that another node may still accept.
    pub fn is_overloaded(&self) -> bool {
        let mut codes = self.refusals.iter().map(|error| error.code);
        !self.is_accepted && codes.any(|code| code == SubmitErrorCode::Overloaded)
    }

    /// Returns the result for the client. It is retryable unless a correct node has rejected it.
    pub fn into_result(self) -> SubmitResult {
        if self.is_accepted {
            return Ok(());
        }
        let answer_count = self.refusals.len();
        let (retryable, rejections): (Vec<_>, Vec<_>) = self
            .refusals
            .into_iter()
            .partition(SubmitError::is_retryable);
        let refusals = if rejections.len() >= SAMPLE_SIZE {
            rejections
        } else {
            retryable
        };
        let count_equal_codes = |error: &&SubmitError| {
            refusals
                .iter()
                .filter(|other| other.code == error.code)
                .count()
        };
        Err(refusals.iter().max_by_key(count_equal_codes).cloned().unwrap_or_else(|| {
            SubmitError::new(SubmitErrorCode::Unavailable, format!("no node of the shard accepted the transaction, and only answer_count={answer_count} answered"))
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::SubmitErrorCode::*;
    use super::*;

    #[test]
    fn rejection_needs_a_correct_node() {
        type Answer = Option<SubmitErrorCode>;
        let rows: [(&[Answer], Answer); 7] = [
            (&[], Some(Unavailable)),
            (&[Some(Invalid), Some(Invalid), Some(Invalid), None], None),
            (&[Some(Invalid); 3], Some(Unavailable)),
            (
                &[
                    Some(Invalid),
                    Some(Invalid),
                    Some(Invalid),
                    Some(Unavailable),
                ],
                Some(Unavailable),
            ),
            (
                &[
                    Some(Invalid),
                    Some(Invalid),
                    Some(Invalid),
                    Some(Overloaded),
                ],
                Some(Overloaded),
            ),
            (
                &[
                    Some(Conflict),
                    Some(Conflict),
                    Some(Conflict),
                    Some(Invalid),
                ],
                Some(Conflict),
            ),
            (
                &[
                    Some(Overloaded),
                    Some(Expired),
                    Some(Expired),
                    Some(Expired),
                    Some(Expired),
                ],
                Some(Expired),
            ),
        ];
        for (answers, expected) in rows {
            let mut verdict = Verdict::default();
            for answer in answers {
                verdict
                    .add_answer(answer.map_or(Ok(()), |code| Err(SubmitError::new(code, "cause"))));
            }
            assert_eq!(
                verdict.into_result().err().map(|error| error.code),
                expected,
                "answers={answers:?}"
            );
        }
    }
}

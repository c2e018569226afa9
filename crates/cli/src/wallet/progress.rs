//! Prints the steps of payments on stderr.

use std::{
    collections::HashSet,
    sync::{Arc, Mutex},
};

use shardnote_command::output::{print_partial_result, print_progress};
use shardnote_protocol::chain::ChainId;
use shardnote_wallet::{Callback, PaymentEvent};

/// A long run or download prints one line for each of this many steps.
const PROGRESS_LINE_COUNT: usize = 20;

/// Clones share their counts.
#[derive(Clone, Default)]
pub(super) struct ProgressPrinter(Arc<Mutex<Progress>>);

#[derive(Default)]
struct Progress {
    /// A payroll counts all its transactions, instead of printing the steps of each.
    is_payroll: bool,
    submitted_count: usize,
    expected_count: usize,
    download_step: Option<u64>,
    reported_chains: HashSet<ChainId>,
    has_reported_attempt: bool,
}

impl ProgressPrinter {
    pub fn start_payroll(&self, transaction_count: usize) {
        let mut progress = self.0.lock().expect("no holder panics");
        (progress.is_payroll, progress.expected_count) = (true, transaction_count);
    }

    pub fn to_callback(&self) -> Callback<PaymentEvent> {
        let progress = Arc::clone(&self.0);
        Arc::new(move |event| {
            if let Some(line) = progress
                .lock()
                .expect("no holder panics")
                .describe_event(event)
            {
                print_progress(&line);
            }
        })
    }
}

impl Progress {
    fn describe_event(&mut self, event: PaymentEvent) -> Option<String> {
        Some(match event {
            PaymentEvent::Delayed(lag) if self.reported_chains.insert(lag.chain) => format!(
                "Waiting for {}, which is {} s behind",
                lag.chain,
                lag.lag_ms / 1000
            ),
            PaymentEvent::DownloadingKey {
                byte_count,
                total_byte_count,
            } => {
                let step = byte_count * PROGRESS_LINE_COUNT as u64 / total_byte_count.max(1);
                if self.download_step.replace(step) == Some(step) {
                    return None;
                }
                let [size, total_size] =
                    [byte_count, total_byte_count].map(|count| count as f64 / 1e6);
                format!("Downloaded {size:.1} of {total_size:.1} MB of the proving key")
            }
            PaymentEvent::SweepSubmitted => return self.count_submission(),
            PaymentEvent::Submitted(_) if self.is_payroll => return self.count_submission(),
            _ if self.is_payroll => return None,
            PaymentEvent::WaitingForFunds => {
                "Waiting for another payment of this wallet, or for a chain that is behind".into()
            }
            PaymentEvent::WaitingForAttempt if !self.has_reported_attempt => {
                self.has_reported_attempt = true;
                "Waiting until no transaction that may pay this id is in transit".into()
            }
            PaymentEvent::Sweeping { transaction_count } => {
                (self.submitted_count, self.expected_count) = (0, transaction_count);
                format!("Merging small notes in {transaction_count} sweep transaction(s)")
            }
            PaymentEvent::Proving => "Proving".into(),
            // An id is private, so it belongs to the result and not to the log.
            PaymentEvent::IdAssigned(id) => {
                print_partial_result(&format!("Payment id: {id}"));
                return None;
            }
            PaymentEvent::Submitted(_) => "Submitted".into(),
            PaymentEvent::Saved { height } => format!("Saved in block {height}"),
            PaymentEvent::Certified { epoch } => format!("Certified in epoch {epoch}"),
            _ => return None,
        })
    }

    fn count_submission(&mut self) -> Option<String> {
        self.submitted_count += 1;
        let count = self.submitted_count;
        // A conflict with another copy of the wallet adds submissions.
        let expected_count = self.expected_count.max(count);
        (count == expected_count
            || count.is_multiple_of(expected_count.div_ceil(PROGRESS_LINE_COUNT)))
        .then(|| format!("Submitted {count} of {expected_count} transactions"))
    }
}

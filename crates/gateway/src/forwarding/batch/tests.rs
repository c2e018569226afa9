//! The forwarding of one transaction against scripted nodes, in simulated time.

use super::*;
use SubmitErrorCode::{Invalid, Overloaded, Unavailable};
use TrafficClass::{Bulk, Retail};

/// The delay of a node's answer, and the answer.
type Node = (u64, Result<(), SubmitErrorCode>);
/// The first nodes, and all others.
type Committee<'a> = (&'a [Node], Node);

const CORRECT: Node = (30, Ok(()));
const SLOW: Node = (600, Ok(()));
const SILENT: Node = (1_000_000, Ok(()));
const DEAD: Node = (10, Err(Unavailable));
const BUSY: Node = (10, Err(Overloaded));
const REJECTING: Node = (10, Err(Invalid));

/// Returns the result, its delay, and the asked nodes in order. An asterisk marks a primary.
fn run_batch(
    selector: &mut NodeSelector,
    class: TrafficClass,
    (first_nodes, other_node): Committee,
    start_ms: u64,
) -> (Result<(), SubmitErrorCode>, u64, String) {
    let (mut batch, mut now_ms) = (Batch::new(selector, class, 1, start_ms), start_ms);
    let (mut responses, mut asked_nodes, mut results) = (BTreeMap::new(), Vec::new(), Vec::new());
    loop {
        let actions = batch.advance_time(selector, now_ms);
        for (_, result) in actions.results {
            results.push((result.map_err(|error| error.code), now_ms - start_ms));
        }
        for request in actions.requests {
            let (index, mark) = (request.node_index, if request.is_backup { "" } else { "*" });
            let (delay_ms, answer) = *first_nodes.get(index).unwrap_or(&other_node);
            asked_nodes.push(format!("{index}{mark}"));
            responses.insert((now_ms + delay_ms, asked_nodes.len()), (request, answer));
        }
        let Some(timer_ms) = batch.get_timer_ms() else {
            assert_eq!(results.len(), 1);
            return (results[0].0, results[0].1, asked_nodes.join(" "));
        };
        now_ms = timer_ms;
        if let Some(entry) = (responses.first_entry()).filter(|entry| entry.key().0 < timer_ms) {
            let ((time_ms, _), (request, answer)) = entry.remove_entry();
            now_ms = time_ms;
            let answer = answer.map_err(|code| SubmitError::new(code, "cause"));
            batch.record_answers(selector, &request, vec![answer], now_ms);
        }
    }
}

#[test]
fn asks_further_nodes_until_the_result_is_certain() {
    #[rustfmt::skip]
    let rows: [(_, Committee, _, u64, &str); _] = [
        (Retail, (&[], CORRECT), Ok(()), 30, "0* 1 2 3"),
        (Retail, (&[SILENT; 3], CORRECT), Ok(()), 280, "0* 1 2 3 4 5 6"),
        (Retail, (&[DEAD; 3], CORRECT), Ok(()), 40, "0* 1 2 3 4* 5 6"),
        (Retail, (&[REJECTING; 3], CORRECT), Ok(()), 120, "0* 1 2 3 4 5 6"),
        (Retail, (&[], REJECTING), Err(Invalid), 10, "0* 1 2 3"),
        (Retail, (&[], BUSY), Err(Overloaded), 10, "0* 1 2 3"),
        (Retail, (&[CORRECT], BUSY), Err(Overloaded), 50, "0* 1 2 3 1 2 3 4"),
        (Retail, (&[SILENT], BUSY), Err(Overloaded), 260, "0* 1 2 3 4*"),
        (Retail, (&[], SLOW), Ok(()), 600, "0* 1 2 3 4* 5* 6 7"),
        (Retail, (&[], SILENT), Err(Unavailable), 5000, "0* 1 2 3 4* 5* 6* 7* 8* 9*"),
        (Bulk, (&[], CORRECT), Ok(()), 60, "0* 1 2 3"),
        (Bulk, (&[], BUSY), Err(Overloaded), 40, "0* 1* 2* 3*"),
        (Bulk, (&[BUSY, SILENT], CORRECT), Ok(()), 320, "0* 1* 2* 3 4 5"),
        (Bulk, (&[CORRECT], BUSY), Err(Overloaded), 50, "0* 1 2 3 4"),
        (Bulk, (&[CORRECT; 3], DEAD), Err(Unavailable), 100, "0* 1 2 3 4 5 6 7 8 9"),
    ];
    for (class, nodes, result, delay_ms, asked_nodes) in rows {
        let actual = run_batch(&mut NodeSelector::new(1000, 4), class, nodes, 0);
        assert_eq!(
            actual,
            (result, delay_ms, asked_nodes.into()),
            "{class:?}, nodes={nodes:?}"
        );
    }
}

/// At a limit, backups refuse until the first node's gossip has reached them.
#[test]
fn backups_that_have_refused_are_asked_again_after_an_acceptance() {
    let selector = &mut NodeSelector::new(1000, 4);
    let mut batch = Batch::new(selector, Retail, 1, 0);
    let mut requests = batch.advance_time(selector, 0).requests;
    requests.sort_by_key(|request| !request.is_backup);
    for request in requests {
        let answer = match request.is_backup {
            true => Err(SubmitError::new(Overloaded, "cause")),
            false => Ok(()),
        };
        assert_eq!(batch.advance_time(selector, 10).results, []);
        batch.record_answers(selector, &request, vec![answer], 10);
    }
    let requests = batch.advance_time(selector, 10).requests;
    for request in &requests {
        batch.record_answers(selector, request, vec![Ok(())], 20);
    }
    let node_indexes = requests.iter().map(|request| request.node_index);
    assert_eq!(Vec::from_iter(node_indexes), [1, 2, 3]);
    assert_eq!(batch.advance_time(selector, 20).results, [(0, Ok(()))]);
}

#[test]
fn silent_node_is_no_primary_until_it_answers_again() {
    let rows: [(u64, &[Node], &str); 5] = [
        (0, &[SILENT; 3], "0* 1 2 3 4 5 6"),
        (1000, &[SILENT; 3], "3* 4 5 6"),
        (4000, &[SILENT; 3], "3* 0 1 2 4 5 6"),
        (8000, &[], "3* 0 1 2"),
        (9000, &[], "0* 1 2 3"),
    ];
    let mut selector = NodeSelector::new(1000, 4);
    for (start_ms, first_nodes, expected) in rows {
        selector.next_node_index = 0;
        let actual = run_batch(&mut selector, Retail, (first_nodes, CORRECT), start_ms);
        let delay_ms = if [0, 4000].contains(&start_ms) {
            280
        } else {
            30
        };
        assert_eq!(
            actual,
            (Ok(()), delay_ms, expected.into()),
            "start_ms={start_ms}"
        );
    }
}

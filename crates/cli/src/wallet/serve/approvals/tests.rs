use std::{fs, process::Command};

use axum::http::{HeaderMap, header};
use base64::{Engine, engine::general_purpose::STANDARD};
use rusqlite::Connection;

use super::{
    store::{MAX_PENDING_COUNT, PAYEE_RETENTION_MS, WINDOW_MS, judge_spending},
    *,
};
use crate::wallet::serve::{database::create_test_connection, tokens, webhooks};

const LIMIT: Amount = Amount(100);

struct Fixture {
    connection: Connection,
    now_ms: i64,
}

fn build_caller(token_id: i64) -> Caller {
    Caller {
        token_id,
        name: format!("token-{token_id}"),
        scopes: [Scope::Spend, Scope::Approve].into(),
    }
}

fn build_spending(id: &str, payees: &[(&str, u64)]) -> Spending {
    let build_payee = |&(to, amount): &(&str, u64)| SpendingPayee {
        to: to.into(),
        amount: Amount(amount),
        memo: String::new(),
    };
    Spending {
        id: id.parse().unwrap(),
        due_amount: Amount(payees.iter().map(|payee| payee.1).sum()),
        fees: Amount(1),
        is_whole_balance: false,
        payees: payees.iter().map(build_payee).collect(),
    }
}

impl Fixture {
    /// The tokens have the ids 1 and 2. The first makes all requests.
    fn new() -> Self {
        let connection = create_test_connection();
        for caller in [1, 2].map(build_caller) {
            tokens::create_token(&connection, &caller.name, &caller.scopes, 0).unwrap();
        }
        Self {
            connection,
            now_ms: 0,
        }
    }

    fn judge(&self, spending: Spending) -> Result<Verdict, HttpError> {
        self.judge_stage(spending, Stage::Execution)
    }

    fn judge_stage(&self, spending: Spending, stage: Stage) -> Result<Verdict, HttpError> {
        judge_spending(
            &self.connection,
            &Terms::new(spending, "/v1/payments")?,
            &build_caller(1),
            LIMIT,
            stage,
            self.now_ms,
        )
    }

    fn is_allowed(&self, id: &str, payees: &[(&str, u64)]) -> bool {
        self.judge(build_spending(id, payees)).unwrap() == Verdict::Allowed
    }

    fn open_approval(&self, spending: Spending) -> String {
        match self.judge(spending).unwrap() {
            Verdict::Pending(id) => id,
            verdict => panic!("{verdict:?}"),
        }
    }

    fn decide(
        &self,
        id: &str,
        status: ApprovalStatus,
        token_id: i64,
    ) -> Result<Approval, HttpError> {
        decide_approval(
            &self.connection,
            id,
            status,
            &build_caller(token_id),
            self.now_ms,
        )
    }
}

#[test]
fn limit_covers_the_sum_of_any_24_hours() {
    let mut fixture = Fixture::new();
    for (now_ms, id, amount, is_allowed) in [
        (0, "a", 60, true),
        (0, "a", 60, true),
        (0, "b", 41, false),
        (1, "c", 40, true),
        (WINDOW_MS - 1, "d", 1, false),
        (WINDOW_MS, "e", 61, false),
        // The repetition may be the attempt that pays, so its charge lasts another 24 hours.
        (WINDOW_MS, "c", 40, true),
        (2 * WINDOW_MS - 1, "f", 61, false),
        (2 * WINDOW_MS - 1, "g", 60, true),
        // An expired charge covers nothing.
        (2 * WINDOW_MS - 1, "a", 60, false),
    ] {
        fixture.now_ms = now_ms;
        assert_eq!(
            fixture.is_allowed(id, &[("x", amount)]),
            is_allowed,
            "{id} at {now_ms}"
        );
    }
}

#[test]
fn fees_count_and_the_whole_balance_needs_an_approval() {
    let fixture = Fixture::new();
    fixture.open_approval(Spending {
        is_whole_balance: true,
        ..build_spending("all", &[("x", 1)])
    });
    assert!((0..LIMIT.0).all(|index| fixture.is_allowed(&format!("cancel-{index}"), &[])));
    assert!(!fixture.is_allowed("cancel", &[]));
    let paid_spending = Spending {
        due_amount: Amount(0),
        fees: Amount(0),
        ..build_spending("paid", &[("x", 500)])
    };
    assert_eq!(fixture.judge(paid_spending).unwrap(), Verdict::Allowed);
}

/// Release 0.4.0 has stored a request for the whole balance like one for that amount.
#[test]
fn rejection_of_the_whole_balance_outlasts_the_upgrade() {
    for status in [ApprovalStatus::Rejected, ApprovalStatus::Approved] {
        let fixture = Fixture::new();
        let build_old_spending = || build_spending("all", &[("x", 500)]);
        let id = fixture.open_approval(build_old_spending());
        fixture.decide(&id, status, 2).unwrap();
        let verdict = fixture.judge(Spending {
            is_whole_balance: true,
            ..build_old_spending()
        });
        match status {
            ApprovalStatus::Rejected => assert_eq!(verdict.unwrap(), Verdict::Rejected(id)),
            // Its approver has not allowed the amount to grow.
            _ => assert!(matches!(verdict.unwrap(), Verdict::Pending(_))),
        }
    }
}

#[test]
fn approval_covers_only_its_terms() {
    let mut fixture = Fixture::new();
    let payees = [("x", 100), ("y", 200)];
    let id = fixture.open_approval(Spending {
        due_amount: Amount(200),
        ..build_spending("a", &payees)
    });
    fixture.decide(&id, ApprovalStatus::Approved, 2).unwrap();
    let id = fixture.open_approval(build_spending("a", &payees));
    assert_eq!(fixture.open_approval(build_spending("a", &payees)), id);
    assert!(fixture.decide(&id, ApprovalStatus::Approved, 1).is_err());
    assert!(!fixture.is_allowed("a", &payees));

    fixture.decide(&id, ApprovalStatus::Approved, 2).unwrap();
    assert!(fixture.is_allowed("a", &[("y", 200), ("x", 100)]));
    assert!(!fixture.is_allowed("b", &payees));
    assert!(!fixture.is_allowed("a", &[("x", 100), ("z", 200)]));
    assert!(!fixture.is_allowed("a", &[("x", 200), ("y", 100)]));
    assert!(fixture.is_allowed("within-limit", &[("x", LIMIT.0)]));
    fixture.now_ms = WINDOW_MS;
    assert!(!fixture.is_allowed("a", &payees));
}

#[test]
fn rejection_withdraws_an_approval_and_is_final() {
    let fixture = Fixture::new();
    let id = fixture.open_approval(build_spending("a", &[("x", 200)]));
    fixture.decide(&id, ApprovalStatus::Approved, 2).unwrap();
    fixture.decide(&id, ApprovalStatus::Rejected, 2).unwrap();
    assert!(fixture.decide(&id, ApprovalStatus::Approved, 2).is_err());
    assert_eq!(
        fixture.judge(build_spending("a", &[("x", 200)])).unwrap(),
        Verdict::Rejected(id)
    );
}

#[test]
fn revoking_either_token_ends_an_approval() {
    for name in ["token-1", "token-2"] {
        let fixture = Fixture::new();
        let id = fixture.open_approval(build_spending("a", &[("x", 200)]));
        fixture.decide(&id, ApprovalStatus::Approved, 2).unwrap();
        tokens::revoke_token(&fixture.connection, name, 0).unwrap();
        assert_ne!(
            fixture.open_approval(build_spending("a", &[("x", 200)])),
            id
        );
    }
}

#[test]
fn only_an_execution_uses_the_limit() {
    let fixture = Fixture::new();
    let admit = |id| fixture.judge_stage(build_spending(id, &[("x", 60)]), Stage::Admission);
    assert_eq!(admit("a").unwrap(), Verdict::Allowed);
    assert_eq!(admit("b").unwrap(), Verdict::Allowed);
    assert!(fixture.is_allowed("b", &[("x", 60)]));
    assert!(!fixture.is_allowed("a", &[("x", 60)]));
    assert!(matches!(admit("c").unwrap(), Verdict::Pending(_)));
}

#[test]
fn approval_of_the_whole_balance_outlasts_an_incoming_payment() {
    let fixture = Fixture::new();
    let build_all = |to, amount| Spending {
        is_whole_balance: true,
        ..build_spending("a", &[(to, amount)])
    };
    let id = fixture.open_approval(build_all("x", 200));
    assert_eq!(fixture.open_approval(build_all("x", 210)), id);
    assert!(
        fixture
            .decide(&id, ApprovalStatus::Approved, 2)
            .unwrap()
            .all
    );
    assert_eq!(
        fixture.judge(build_all("x", 220)).unwrap(),
        Verdict::Allowed
    );
    assert_ne!(fixture.open_approval(build_all("y", 200)), id);
    // An approval of an amount does not cover the balance, nor the reverse.
    let exact_id = fixture.open_approval(build_spending("a", &[("x", 200)]));
    assert!(!read_approval(&fixture.connection, &exact_id).unwrap().all);
}

#[test]
fn expired_approval_loses_its_payees() {
    let mut fixture = Fixture::new();
    let id = fixture.open_approval(build_spending("a", &[("x", 200)]));
    fixture.decide(&id, ApprovalStatus::Approved, 2).unwrap();
    for (age_ms, has_payees) in [(PAYEE_RETENTION_MS - 1, true), (PAYEE_RETENTION_MS, false)] {
        fixture.now_ms = WINDOW_MS + age_ms;
        assert!(fixture.is_allowed("b", &[("x", 1)]));
        let approval = read_approval(&fixture.connection, &id).unwrap();
        assert_eq!(approval.payees.is_some(), has_payees);
    }
}

/// The fixture has a limit of 50.00, a charge of 30.00 and a pending approval of 60.00.
fn extract_version_1_fixture() -> tempfile::TempDir {
    let root = tempfile::tempdir().unwrap();
    let archive = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/tests/fixtures/v6/server.tar.xz"
    );
    let mut command = Command::new("tar");
    command.args(["--extract", "--xz", "--no-same-owner", "--file", archive]);
    assert!(command.current_dir(root.path()).status().unwrap().success());
    root
}

/// The file may be a restored copy, which lacks the payments between its last judgement and its migration.
#[test]
fn migration_exempts_no_payment_after_the_last_judgement() {
    let read_cutoff_ms = |preparation_sql: &str| -> i64 {
        let root = extract_version_1_fixture();
        let directory = root.path().join("store");
        let connection = Connection::open(directory.join("api.sqlite")).unwrap();
        connection.execute_batch(preparation_sql).unwrap();
        Database::open(&directory).unwrap();
        let sql = "SELECT judged_until_ms FROM limit_state";
        connection.query_row(sql, [], |row| row.get(0)).unwrap()
    };
    let sql = "DELETE FROM charges; DELETE FROM approvals";
    assert_eq!(read_cutoff_ms(sql), 0);
    for (charge_time_ms, approval_time_ms) in [(1000, 2000), (2000, 1000)] {
        let sql = format!(
            "UPDATE charges SET expires_at_ms = {charge_time_ms} + {WINDOW_MS};
             UPDATE approvals SET expires_at_ms = {approval_time_ms} + {WINDOW_MS}"
        );
        assert_eq!(read_cutoff_ms(&sql), 2000);
    }
}

/// The fixture's charge of 30.00 and its approval of 60.00 under `open` are at the time 1000.
#[test]
fn payment_that_release_0_4_0_has_judged_is_not_charged_again() {
    use shardnote_wallet::{Direction, Payment, PaymentKind, PaymentStatus};
    let build_payment = |&(id, amount, timestamp_ms): &(&str, u64, u64)| Payment {
        id: id.parse().unwrap(),
        part_index: 0,
        direction: Direction::Outgoing,
        kind: PaymentKind::Private,
        status: PaymentStatus::Settled,
        amount,
        fee: 1,
        payee: None,
        memo: Default::default(),
        output: None,
        seed: None,
        height: Some(1),
        timestamp_ms,
        sealed_epoch: None,
    };
    for (payments, expected_total) in [
        (&[("charged", 3000, 1200), ("open", 6000, 9000)][..], 3000),
        (&[("charged", 3000, 1200), ("other", 3000, 1300)], 6000),
        (&[("charged", 3000, 900), ("other", 3000, 1300)], 6000),
        (&[("other", 3000, 1_000_000)], 6000),
        (&[("other", 2000, 1200), ("open", 6001, 9000)], 11_001),
    ] {
        let root = extract_version_1_fixture();
        let directory = root.path().join("store");
        let connection = Connection::open(directory.join("api.sqlite")).unwrap();
        let sql = format!(
            "UPDATE charges SET expires_at_ms = 1000 + {WINDOW_MS};
             UPDATE approvals SET status = 'approved', expires_at_ms = 1000 + {WINDOW_MS}"
        );
        connection.execute_batch(&sql).unwrap();
        Database::open(&directory).unwrap();
        let history = Vec::from_iter(payments.iter().map(build_payment));
        for _ in 0..2 {
            super::lost_charges::insert_charges(&connection, &history).unwrap();
            let sql = "SELECT sum(amount) FROM charges";
            let total: i64 = connection.query_row(sql, [], |row| row.get(0)).unwrap();
            assert_eq!(total, expected_total, "{payments:?}");
        }
    }
}

#[test]
fn database_of_version_1_opens_whole() {
    let root = extract_version_1_fixture();
    let read_text = |name| fs::read_to_string(root.path().join(name)).unwrap();
    let database = Database::open(&root.path().join("store")).unwrap();
    let connection = database.open_reader().unwrap();

    let credentials = format!("Bearer {}", read_text("clerk.token").trim());
    let headers = HeaderMap::from_iter([(header::AUTHORIZATION, credentials.parse().unwrap())]);
    let authenticator = tokens::Authenticator::new(&database, "unused").unwrap();
    let clerk = authenticator.find_caller(&headers).unwrap().unwrap();
    assert!(clerk.scopes == [Scope::Invoice, Scope::Spend].into());
    assert!(
        tokens::list_tokens(&connection).unwrap().tokens[1]
            .revoked_at_ms
            .is_some()
    );

    let webhook = webhooks::list_webhooks(&connection)
        .unwrap()
        .webhooks
        .remove(0);
    assert_eq!((webhook.name.as_str(), webhook.pending_count), ("shop", 1));
    let sql = "SELECT secret, body, start_cursor > 0, judged_until_ms > 0 FROM webhooks, messages, limit_state";
    let (secret, body, has_cursor, has_all_charges): ([u8; 32], String, bool, bool) =
        (connection.query_row(sql, [], |row| row.try_into())).unwrap();
    assert_eq!(
        format!("whsec_{}\n", STANDARD.encode(secret)),
        read_text("webhook.secret")
    );
    assert!(body.contains("order-1") && has_cursor && has_all_charges);

    let approval = list_approvals(&connection, 0).unwrap().remove(0);
    let judge = |id, amount| {
        let spending = build_spending(id, &[(read_text("payee.txt").trim(), amount)]);
        let (terms, now_ms) = (
            Terms::new(spending, "/v1/payments").unwrap(),
            approval.created_at_ms,
        );
        judge_spending(
            &connection,
            &terms,
            &clerk,
            Amount(5000),
            Stage::Admission,
            now_ms,
        )
        .unwrap()
    };
    assert_eq!(judge("open", 6000), Verdict::Pending(approval.id.clone()));
    assert_eq!(judge("charged", 3000), Verdict::Allowed);
    assert_eq!(judge("rest", 2000), Verdict::Allowed);
    assert_ne!(judge("excess", 2001), Verdict::Allowed);
}

#[test]
fn pending_approvals_are_bounded() {
    let mut fixture = Fixture::new();
    for index in 0..MAX_PENDING_COUNT {
        fixture.open_approval(build_spending(&format!("a-{index}"), &[("x", 200)]));
    }
    assert!(fixture.judge(build_spending("b", &[("x", 200)])).is_err());
    fixture.now_ms = WINDOW_MS;
    fixture.open_approval(build_spending("b", &[("x", 200)]));
}

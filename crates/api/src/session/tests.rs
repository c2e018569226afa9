use axum::http::HeaderMap;

use super::client::ClientSession;
use super::server::{MAX_SESSIONS_PER_OPERATOR, REPLAY_WINDOW_SIZE};
use super::*;

const PATH: &str = "/shardnote.v1.Node/Submit";

fn derive_key(index: u8) -> OperatorKey {
    OperatorKey::from_seed(&[index; 32])
}

fn build_parties(operator_index: u8, signer_index: u8) -> Parties {
    let chain = ChainId::Root;
    Parties {
        network_id: borsh::from_slice(&[7; 32]).unwrap(),
        server: ServerId::Node {
            chain,
            signer_index,
        },
        operator: derive_key(operator_index).public_key(),
    }
}

fn create_server(signer_index: u8) -> OperatorAuthenticator {
    let operators = [0, 1].map(|index| derive_key(index).to_operator("name", Vec::new()));
    let parties = build_parties(0, signer_index);
    OperatorAuthenticator::new(parties.network_id, parties.server, &operators)
}

fn open_session(server: &OperatorAuthenticator, operator_index: u8) -> ClientSession {
    let parties = build_parties(operator_index, 0);
    let challenge = server.create_challenge(parties).unwrap();
    ClientSession::new(&derive_key(operator_index), parties, challenge)
}

fn create_request(session: &ClientSession) -> HeaderMap {
    let mut headers = HeaderMap::new();
    session.add_headers(PATH, &mut headers);
    headers
}

fn authenticate(server: &OperatorAuthenticator, headers: &HeaderMap) -> Option<usize> {
    server.authenticate_request(PATH, headers, || true)
}

#[test]
fn accepts_each_request_once_in_any_order_and_only_for_its_method() {
    let server = create_server(0);
    let session = open_session(&server, 1);
    let [first, second] = [(); 2].map(|()| create_request(&session));
    assert_eq!(server.authenticate_request("/other", &first, || true), None);
    let results = [&second, &first, &second, &first].map(|headers| authenticate(&server, headers));
    assert_eq!(results, [Some(1), Some(1), None, None]);
    for _ in 0..2 * REPLAY_WINDOW_SIZE {
        assert_eq!(authenticate(&server, &create_request(&session)), Some(1));
    }
    assert_eq!(authenticate(&server, &first), None);
}

#[test]
fn refuses_a_recorded_request_after_a_restart_or_an_eviction() {
    let (server, restarted) = (create_server(0), create_server(0));
    let recorded = create_request(&open_session(&server, 0));
    open_session(&restarted, 0);
    assert_eq!(authenticate(&restarted, &recorded), None);

    assert_eq!(authenticate(&server, &recorded), Some(0));
    let other_session = open_session(&server, 1);
    assert_eq!(
        authenticate(&server, &create_request(&other_session)),
        Some(1)
    );
    for _ in 0..MAX_SESSIONS_PER_OPERATOR {
        let request = create_request(&open_session(&server, 0));
        assert_eq!(authenticate(&server, &request), Some(0));
    }
    assert_eq!(authenticate(&server, &recorded), None);
    assert_eq!(
        authenticate(&server, &create_request(&other_session)),
        Some(1)
    );
}

#[test]
fn refuses_every_truncation_and_every_changed_digit_of_both_headers() {
    let server = create_server(0);
    let request = create_request(&open_session(&server, 0));
    for name in [SESSION_HEADER, TAG_HEADER] {
        let original = request[name].as_bytes();
        for index in 0..original.len() {
            let mut changed = original.to_vec();
            changed[index] = if changed[index] == b'f' { b'0' } else { b'f' };
            for bytes in [&changed, &original[..index]] {
                let mut headers = request.clone();
                headers.insert(name, HeaderValue::from_bytes(bytes).unwrap());
                assert_eq!(authenticate(&server, &headers), None);
            }
        }
    }
    assert_eq!(authenticate(&server, &request), Some(0));
}

#[test]
fn refuses_a_relayed_challenge_and_the_signature_of_another_key() {
    let server = create_server(0);
    // The signing key, and the node that the client means to reach.
    for (key_index, signer_index, expected) in [(0, 1, None), (1, 0, None), (0, 0, Some(0))] {
        let challenge = server.create_challenge(build_parties(0, 0)).unwrap();
        let parties = build_parties(0, signer_index);
        let session = ClientSession::new(&derive_key(key_index), parties, challenge);
        assert_eq!(authenticate(&server, &create_request(&session)), expected);
    }
    for parties in [build_parties(2, 0), build_parties(0, 1)] {
        let code = server
            .create_challenge(parties)
            .err()
            .map(|status| status.code());
        assert_eq!(code, Some(tonic::Code::PermissionDenied));
    }
}

//! Everything that people type: amounts, addresses, mnemonics, memos and the network file.

use bech32::{Bech32m, Fe32, Fe32IterExt, primitives::decode::CheckedHrpstring};
use curve25519_dalek::constants::EIGHT_TORSION;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use shardnote_protocol::{
    address::{Address, AddressError, ClearAddress, TextForm},
    amount::{Amount, AmountError},
    chain::{ChainId, ShardId, ZoneId},
    encoding::{decode, encode},
    genesis::{Genesis, GenesisParameters, NetworkKind},
    keys::{Diversifier, Mnemonic, MnemonicError, SpendingKey},
    network::{NETWORK_FILE_VERSION, Network, NetworkError, NodeEndpoint},
    operator::OperatorKey,
    request::{PaymentUri, RequestKind, TagKey},
    signature::PublicKey,
    testing::TestNetwork,
    text::{Memo, TextError},
};

fn create_address(network: &TestNetwork, address_index: u64) -> Address {
    let key = network.derive_member_key(0);
    let viewing_key = key.viewing_key();
    viewing_key.derive_address(ShardId(1), viewing_key.derive_diversifier(address_index))
}

fn create_network_file(network: &TestNetwork) -> Network {
    let genesis = network.genesis.clone();
    let keys = genesis
        .list_chains()
        .flat_map(|chain| genesis.get_committee(chain).unwrap().members.clone());
    let nodes = keys.map(|public_key| NodeEndpoint {
        public_key,
        peer_address: "127.0.0.1:1".into(),
        api_url: "http://127.0.0.1:2".into(),
    });
    Network {
        format_version: NETWORK_FILE_VERSION,
        operators: Vec::new(),
        key_changes: Vec::new(),
        gateways: Vec::new(),
        nodes: nodes.collect(),
        genesis,
    }
}

#[test]
fn parses_amounts_exactly() {
    for (text, value) in [
        ("0", 0),
        ("1", 100),
        ("1.5", 150),
        (" 0.07 ", 7),
        ("184467440737095516.15", u64::MAX),
    ] {
        assert_eq!(text.parse(), Ok(Amount(value)), "{text}");
        assert_eq!(Amount(value).to_string().parse(), Ok(Amount(value)));
    }
    assert_eq!(Amount(150).to_string(), "1.50");
    type CreateError = fn(String) -> AmountError;
    let rows: [(&str, CreateError); 8] = [
        ("-1", AmountError::Negative),
        ("1.005", AmountError::TooPrecise),
        ("184467440737095516.16", AmountError::TooLarge),
        ("", AmountError::Malformed),
        ("1,50", AmountError::Malformed),
        ("1e3", AmountError::Malformed),
        ("+1", AmountError::Malformed),
        ("1.2.3", AmountError::Malformed),
    ];
    for (text, create_error) in rows {
        assert_eq!(text.parse::<Amount>(), Err(create_error(text.into())));
    }
}

/// ADDR-1.
#[test]
fn rejects_every_single_character_typo_in_an_address() {
    let network = TestNetwork::new(1, 2, 1);
    let network_id = network.genesis.id();
    let address = create_address(&network, 0);
    let text = address.to_text(network_id);
    let wrapped = format!(" {}\r\n{}\n", &text[..70], &text[70..]);
    for form in [&text, &text.to_uppercase(), &wrapped] {
        assert_eq!(Address::from_text(form, network_id), Ok(address.clone()));
    }
    for index in 0..text.len() {
        let mut typo = text.clone();
        typo.replace_range(
            index..=index,
            if &text[index..=index] == "q" {
                "p"
            } else {
                "q"
            },
        );
        assert!(
            Address::from_text(&typo, network_id).is_err(),
            "index={index}"
        );
    }
}

/// ADDR-1.
#[test]
fn rejects_an_address_of_another_network_or_kind() {
    let (network, other) = (TestNetwork::new(1, 2, 1), TestNetwork::new(2, 2, 1));
    let text = create_address(&network, 0).to_text(network.genesis.id());
    assert!(matches!(
        Address::from_text(&text, other.genesis.id()),
        Err(AddressError::WrongNetwork { .. })
    ));
    assert!(matches!(
        ClearAddress::from_text(&text, network.genesis.id()),
        Err(AddressError::WrongKind { .. })
    ));
}

#[test]
fn addresses_of_one_key_share_only_the_shard() {
    let network = TestNetwork::new(1, 2, 1);
    let (first, second) = (create_address(&network, 0), create_address(&network, 1));
    assert_ne!(first.diversifier, second.diversifier);
    assert_ne!(first.owner, second.owner);
    assert_ne!(first.transmission_key, second.transmission_key);
}

/// KEY-1 and PRIV-1.
#[test]
fn restores_the_same_keys_from_a_retyped_mnemonic() {
    let mnemonic = Mnemonic::generate(&mut ChaCha20Rng::seed_from_u64(1));
    let phrase = mnemonic.to_phrase();
    let retyped = Mnemonic::parse(&format!(
        " {}\r\n",
        phrase.to_uppercase().replace(' ', "\t ")
    ))
    .unwrap();
    let key = SpendingKey::from_seed(&mnemonic.to_seed());
    assert_eq!(
        SpendingKey::from_seed(&retyped.to_seed()).viewing_key(),
        key.viewing_key()
    );
    assert_eq!(
        format!("{mnemonic:?} {key:?} {:?}", key.viewing_key()),
        "Mnemonic { .. } SpendingKey { .. } ViewingKey { .. }"
    );

    let mut words: Vec<_> = phrase.split(' ').collect();
    assert_eq!(
        Mnemonic::parse(&words[1..].join(" ")).unwrap_err(),
        MnemonicError::WordCount { word_count: 23 }
    );
    words.swap(0, 1);
    assert_eq!(
        Mnemonic::parse(&words.join(" ")).unwrap_err(),
        MnemonicError::Checksum
    );
    words[4] = "shardnote";
    assert_eq!(
        Mnemonic::parse(&words.join(" ")).unwrap_err(),
        MnemonicError::UnknownWord { word_number: 5 }
    );
}

#[test]
fn limits_memos_and_prints_no_control_character() {
    assert_eq!("一月工资".parse::<Memo>().unwrap().to_string(), "一月工资");
    assert_eq!(
        "x".repeat(65).parse::<Memo>(),
        Err(TextError::TooLong {
            byte_count: 65,
            max_byte_count: 64
        })
    );
    assert_eq!(
        "\u{1b}[2J".parse::<Memo>(),
        Err(TextError::ControlCharacter)
    );
    let hostile: Memo = borsh::from_slice(&[0x1b; 64]).unwrap();
    assert_eq!(hostile.to_string(), "\u{fffd}".repeat(64));
}

#[test]
fn parses_chain_names() {
    for chain in [
        ChainId::Root,
        ChainId::Zone(ZoneId(7)),
        ChainId::Shard(ShardId(63)),
    ] {
        assert_eq!(chain.to_string().parse(), Ok(chain));
    }
    assert!("shard-256".parse::<ChainId>().is_err());
}

/// GEN-1 and GEN-2.
#[test]
fn validates_the_network_file() {
    let mut file = create_network_file(&TestNetwork::with_parameters(1, 4, 2, |parameters| {
        parameters.kind = NetworkKind::Benchmark
    }));
    assert_eq!(Network::from_toml(&file.to_toml()).unwrap(), file);
    assert!(matches!(
        file.check_kind(false),
        Err(NetworkError::BenchmarkNetwork)
    ));
    assert!(file.check_kind(true).is_ok());
    assert!(matches!(
        Network::from_toml("format_version = 4"),
        Err(NetworkError::UnsupportedVersion { .. })
    ));
    assert!(matches!(
        Network::from_toml(&format!("typo = 1\n{}", file.to_toml())),
        Err(NetworkError::Syntax(_))
    ));
    file.nodes.pop();
    assert!(matches!(
        Network::from_toml(&file.to_toml()),
        Err(NetworkError::EndpointCount { .. })
    ));
}

#[test]
fn a_version_1_network_file_opens_and_gains_operators() {
    let mut file = create_network_file(&TestNetwork::with_parameters(1, 1, 1, |_| {}));
    file.format_version = 1;
    file.gateways = vec!["https://keyless.example".into()];
    assert_eq!(Network::from_toml(&file.to_toml()).unwrap(), file);

    let key = OperatorKey::from_seed(&[1; 32]);
    for url in ["https://old.example", "https://new.example"] {
        let operator = key.to_operator("north", vec![url.into()]);
        file.set_operators(vec![operator]).unwrap();
        assert_eq!(file.gateways, ["https://keyless.example", url]);
        assert_eq!(Network::from_toml(&file.to_toml()).unwrap(), file);
    }
    let expected_urls = file.gateways.clone();
    file.gateways.pop();
    let parsed = Network::from_toml(&file.to_toml()).unwrap();
    assert_eq!(parsed.gateways, expected_urls);

    file.operators.push(key.to_operator("south", Vec::new()));
    assert!(matches!(
        Network::from_toml(&file.to_toml()),
        Err(NetworkError::Operator(_))
    ));
    file.format_version = 1;
    assert!(matches!(
        Network::from_toml(&file.to_toml()),
        Err(NetworkError::OperatorsInVersion1)
    ));
}

/// GEN-1.
#[test]
fn rejects_invalid_genesis_parameters() {
    type Change = fn(&mut GenesisParameters);
    let rows: [(Change, &str); 11] = [
        (
            |parameters| parameters.root.members[0] = PublicKey([0; 32]),
            "chain=root",
        ),
        (
            |parameters| parameters.shards[1].treasury = PublicKey([0; 32]),
            "small order",
        ),
        (
            |parameters| parameters.shards[1].accounts[0].account = PublicKey([0; 32]),
            "small order",
        ),
        (
            |parameters| parameters.shards[1].accounts[0].account = PublicKey([2; 32]),
            "not a curve point",
        ),
        (|parameters| parameters.shards.clear(), "shard_count=0"),
        (
            |parameters| parameters.shards[0].zone = ZoneId(9),
            "zone_count=2",
        ),
        (
            |parameters| parameters.root.members.truncate(9),
            "chain=root",
        ),
        (|parameters| parameters.root.members.reverse(), "chain=root"),
        (
            |parameters| parameters.zones[0] = parameters.root.clone(),
            "appears twice",
        ),
        (
            |parameters| parameters.shards[0].accounts[0].balance = Amount(u64::MAX),
            "supply",
        ),
        (
            |parameters| parameters.timing.refund_timeout_ms = 1,
            "timeouts",
        ),
    ];
    for (change, expected) in rows {
        let mut parameters = GenesisParameters::clone(&TestNetwork::new(1, 4, 2).genesis);
        change(&mut parameters);
        let result = Genesis::try_from(parameters).and_then(|genesis| genesis.check_accounts());
        let message = result.unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

/// Release 0.1.0 assembled and ran such a network.
#[test]
fn reads_a_genesis_with_a_mistyped_account() {
    let mut parameters = GenesisParameters::clone(&TestNetwork::new(1, 4, 2).genesis);
    parameters.shards[1].accounts[0].account = PublicKey([2; 32]);
    let genesis = Genesis::try_from(parameters).unwrap();
    assert!(genesis.check_accounts().is_err());
}

#[test]
fn parses_requests_and_addresses_as_payees() {
    let network = TestNetwork::new(1, 2, 1);
    let network_id = network.genesis.id();
    let plain = PaymentUri::from_address(create_address(&network, 0));
    let invoice = PaymentUri {
        kind: RequestKind::Invoice,
        amount: Some(u64::MAX),
        memo: Some("a,b;c".parse().unwrap()),
        expires_at_ms: Some(1),
        tag_key: Some(TagKey([1; 16])),
        ledger_expiry_ms: None,
        unsigned_tag_key: None,
        ..plain.clone()
    };
    let uri = invoice.to_payee_text(network_id);
    assert!(
        uri.replacen(':', "", 1)
            .bytes()
            .all(|byte| byte.is_ascii_alphanumeric())
    );
    for (text, expected) in [
        (uri.clone(), &invoice),
        (uri.to_uppercase(), &invoice),
        (format!("\u{202a}{uri}\u{202c}"), &invoice),
        (
            format!(
                "\u{feff}\u{200e}{}\u{200b}",
                plain.address.to_text(network_id)
            ),
            &plain,
        ),
        (invoice.to_text(network_id), &invoice),
        (plain.address.to_text(network_id), &plain),
    ] {
        assert_eq!(
            PaymentUri::parse_payee(&text, network_id).as_ref(),
            Ok(expected)
        );
    }
    for text in [&uri[..uri.len() - 1], "shardnote:", "snre\u{e9}"] {
        assert!(PaymentUri::parse_payee(text, network_id).is_err());
    }
}

/// ADDR-2.
#[test]
fn rejects_addresses_with_keys_of_small_order() {
    let network = TestNetwork::new(1, 2, 1);
    let network_id = network.genesis.id();
    for point in EIGHT_TORSION {
        let address = Address {
            transmission_key: point.to_montgomery().0,
            ..create_address(&network, 0)
        };
        let clear_address = ClearAddress {
            shard: ShardId(0),
            account: PublicKey(point.compress().0),
        };
        let request = PaymentUri::from_address(address.clone());
        for error in [
            PaymentUri::parse_payee(&address.to_text(network_id), network_id).err(),
            PaymentUri::parse_payee(&request.to_uri(network_id), network_id).err(),
            ClearAddress::from_text(&clear_address.to_text(network_id), network_id).err(),
        ] {
            assert!(matches!(error, Some(AddressError::Unpayable { .. })));
        }
    }
}

/// ADDR-1.
#[test]
fn rejects_nonzero_and_surplus_padding() {
    let network = TestNetwork::new(1, 2, 1);
    let network_id = network.genesis.id();
    let text = create_address(&network, 0).to_text(network_id);
    let checked = CheckedHrpstring::new::<Bech32m>(&text).unwrap();
    let characters = checked.data_part_ascii_no_checksum().iter();
    let digits: Vec<_> = characters
        .map(|&byte| Fe32::from_char(byte.into()).unwrap())
        .collect();
    let parse_digits = |digits: Vec<Fe32>| {
        let text: String = digits
            .into_iter()
            .with_checksum::<Bech32m>(&checked.hrp())
            .chars()
            .collect();
        Address::from_text(&text, network_id)
    };
    let (mut nonzero, mut surplus) = (digits.clone(), digits.clone());
    *nonzero.last_mut().unwrap() += Fe32::P;
    surplus.push(Fe32::Q);
    assert!(parse_digits(digits).is_ok());
    for digits in [nonzero, surplus] {
        assert!(matches!(
            parse_digits(digits),
            Err(AddressError::Syntax { .. })
        ));
    }
}

#[test]
fn encodes_a_signed_tag_key_so_that_the_first_release_refuses_it() {
    type FirstRequest = (
        RequestKind,
        Address,
        Option<u64>,
        Option<Memo>,
        Option<u64>,
        Option<TagKey>,
    );
    let address = create_address(&TestNetwork::new(1, 2, 1), 0);
    let tag_key = Some(TagKey([1; 16]));
    for tag_key in [None, tag_key] {
        let fields: FirstRequest = (
            RequestKind::Invoice,
            address.clone(),
            Some(1),
            None,
            Some(2),
            tag_key,
        );
        let request: PaymentUri = decode(&encode(&fields)).unwrap();
        assert_eq!(request.plan_output(1).tag_key, None);
        assert_eq!(encode(&request), encode(&fields));
    }
    let request = PaymentUri {
        tag_key,
        ..address.into()
    };
    assert!(decode::<FirstRequest>(&encode(&request)).is_err());
}

/// ADDR-2.
#[test]
fn rejects_a_light_address_without_a_signed_tag_key() {
    let network = TestNetwork::new(1, 2, 1);
    let (network_id, key) = (network.genesis.id(), network.derive_member_key(0));
    let diversifier = Diversifier::from_light_suffix([1; _]);
    let address = key.viewing_key().derive_address(ShardId(0), diversifier);
    let some_key = Some(TagKey([1; 16]));
    for (tag_key, unsigned_tag_key) in [(None, None), (None, some_key), (some_key, None)] {
        let request = PaymentUri {
            tag_key,
            unsigned_tag_key,
            ..address.clone().into()
        };
        let result = PaymentUri::parse_payee(&request.to_payee_text(network_id), network_id);
        assert_eq!(result.is_ok(), tag_key.is_some());
    }
}

/// Rule ENC-2.
#[test]
fn request_with_a_ledger_expiry_has_one_encoding() {
    let network = TestNetwork::new(1, 1, 1);
    let key = network.derive_member_key(0);
    let address = key
        .viewing_key()
        .derive_address(ShardId(0), Diversifier([0; 16]));
    for tag_key in [None, Some(TagKey([7; 16]))] {
        let request = PaymentUri {
            expires_at_ms: Some(9),
            ledger_expiry_ms: Some(5),
            tag_key,
            ..address.clone().into()
        };
        let mut bytes = encode(&request);
        assert_eq!(decode::<PaymentUri>(&bytes).unwrap(), request);
        bytes.truncate(bytes.len() - 9);
        bytes.push(0);
        assert!(decode::<PaymentUri>(&bytes).is_err());
    }
}

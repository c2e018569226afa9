//! The decoders of the protocol, proof, ledger and payroll crates, with the checks that follow them.

use std::{
    io::{Cursor, Write},
    str::FromStr,
    sync::{Arc, LazyLock},
};

use borsh::{BorshDeserialize, BorshSerialize};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use shardnote_ledger::{
    BlockBuilder, ChainState, check_transaction, create_genesis_block, execute_block,
    testing::{TestChain, TestLedger},
};
use shardnote_payroll_file::{ReadOptions, read_payroll};
use shardnote_proof::{
    Proof, ProvingKey, Verifier, VerifyingKey, ceremony::Ceremony, testing::create_small_circuits,
};
use shardnote_protocol::{
    address::{Address, ClearAddress, TextForm},
    amount::Amount,
    block::{Block, Body},
    builder::{ClearLeg, PlannedOutput, TransactionPlan, build_clear_transfer},
    certificate::{HeaderProof, Linked, Segment},
    chain::{ChainId, ShardId},
    compact::{Checkpoint, CompactBlock, CompactEpoch, NetworkStatus},
    digest::Digest,
    encoding::{decode, encode},
    encryption::{Output, OutputRole, OutputScanner},
    fence::{Fence, FenceRequest},
    genesis::Genesis,
    header::Header,
    keys::{Mnemonic, ViewingKey},
    network::{NETWORK_FILE_VERSION, Network, NodeEndpoint},
    request::{PaymentUri, TagKey},
    testing::TestNetwork,
    text::{Memo, PaymentId},
    transaction::{ProofBytes, Shape, Transaction},
};
use zip::{CompressionMethod, ZipWriter, write::SimpleFileOptions};

pub const SHARD: ShardId = ShardId(0);
const WORKBOOK_PARTS: [(&str, &str); 4] = [
    (
        "xl/_rels/workbook.xml.rels",
        r#"<r><l Id="1" Target="s.xml"/><l Type="x/sharedStrings" Target="/xl/t.xml"/></r>"#,
    ),
    ("xl/workbook.xml", r#"<w><sheet name="A" id="1"/></w>"#),
    (
        "xl/t.xml",
        "<s><si><t>Amount</t></si><si><r><t>@</t></r></si></s>",
    ),
    (
        "xl/s.xml",
        r#"<w><sheetData><row r="1"><c r="A1" t="inlineStr"><is><t>To</t></is></c><c r="B1" t="s"><v>0</v></c></row>
        <row r="2"><c r="A2" t="s"><v>1</v></c><c r="B2"><f>1</f><v>1234.5</v></c></row></sheetData></w>"#,
    ),
];

/// Returns whether the bytes are valid.
type Decoder = Box<dyn Fn(&[u8]) -> bool + Send + Sync>;

/// One decoder with valid inputs.
pub struct Target {
    pub name: String,
    pub seeds: Vec<Vec<u8>>,
    pub decode: Decoder,
    /// A slow target gets this many times fewer inputs.
    pub cost: u64,
}

/// A ledger with one block of each kind, and the keys of small circuits.
pub struct Fixture {
    pub genesis: Arc<Genesis>,
    pub ledger: TestLedger,
    pub transactions: Vec<Arc<Transaction>>,
    /// The newest block of the root, the zone and [`SHARD`], and that with the transactions.
    pub blocks: Vec<Block>,
    /// The chain before each of `blocks`.
    parents: Vec<TestChain>,
    address: Address,
    viewing_key: ViewingKey,
    ceremony: Ceremony,
    transcripts: Vec<Vec<u8>>,
    keys: [ProvingKey; 3],
}

impl Target {
    pub fn new(
        name: &str,
        seeds: Vec<Vec<u8>>,
        decode: impl Fn(&[u8]) -> bool + Send + Sync + 'static,
    ) -> Self {
        Self {
            name: name.into(),
            seeds,
            decode: Box::new(decode),
            cost: 1,
        }
    }

    /// Runs `check` on what decodes. Rule ENC-2: that must encode to the same bytes.
    pub fn from_values<T: BorshSerialize + BorshDeserialize>(
        name: &str,
        values: impl IntoIterator<Item = T>,
        check: impl Fn(T) -> bool + Send + Sync + 'static,
    ) -> Self {
        let seeds = values.into_iter().map(|value| encode(&value)).collect();
        Self::new(name, seeds, move |bytes| {
            decode(bytes).is_ok_and(|value| {
                assert!(encode(&value) == bytes, "ENC-2: a value has two encodings");
                check(value)
            })
        })
    }

    pub fn from_texts(
        name: &str,
        texts: &[&str],
        parse: impl Fn(&str) -> bool + Send + Sync + 'static,
    ) -> Self {
        let seeds = texts.iter().map(|text| text.as_bytes().to_vec()).collect();
        Self::new(name, seeds, move |bytes| {
            parse(&String::from_utf8_lossy(bytes))
        })
    }

    pub fn with_cost(self, cost: u64) -> Self {
        Self { cost, ..self }
    }
}

/// What parses must print as a text that parses.
fn create_text_target<T: FromStr + ToString>(name: &str, texts: &[&str]) -> Target {
    Target::from_texts(name, texts, |text| {
        let printed = text.parse::<T>().ok().map(|value| value.to_string());
        printed
            .inspect(|text| assert!(text.parse::<T>().is_ok()))
            .is_some()
    })
}

/// Packs `text`, which holds the contents of [`WORKBOOK_PARTS`] separated by `|`.
fn create_workbook(text: &[u8], method: CompressionMethod) -> Vec<u8> {
    let mut writer = ZipWriter::new(Cursor::new(Vec::new()));
    for ((name, _), part) in WORKBOOK_PARTS.iter().zip(text.split(|byte| *byte == b'|')) {
        writer
            .start_file(
                *name,
                SimpleFileOptions::default().compression_method(method),
            )
            .unwrap();
        writer.write_all(part).unwrap();
    }
    writer.finish().unwrap().into_inner()
}

impl Fixture {
    pub fn get() -> &'static Self {
        static FIXTURE: LazyLock<Fixture> = LazyLock::new(Fixture::generate);
        &FIXTURE
    }

    fn generate() -> Self {
        let rng = &mut ChaCha20Rng::seed_from_u64(0);
        let ceremony = Ceremony::new(create_small_circuits());
        let (mut transcript, mut transcripts) = (ceremony.create_transcript(), Vec::new());
        for index in 0..4 {
            if index == 2 {
                transcript.start_phase_two().unwrap();
            }
            transcript.contribute("name", rng).unwrap();
            transcripts.push(transcript.to_bytes());
        }
        let keys = transcript.extract_keys().unwrap();
        let network = TestNetwork::with_parameters(0, 2, 1, |parameters| {
            parameters.circuits = keys.each_ref().map(ProvingKey::to_circuit_keys);
        });
        let (genesis, key) = (network.genesis.clone(), network.derive_treasury_key(SHARD));
        let viewing_key = key.viewing_key().clone();
        let address = viewing_key.derive_address(SHARD, viewing_key.derive_diversifier(0));
        let mut ledger = TestLedger::new(network);
        let chain = ChainId::Shard(SHARD);
        let anchor_opening = ledger.chains[&chain].state.header.anchor_opening().unwrap();
        let plan = TransactionPlan {
            anchor_opening,
            payment_id: PaymentId::default(),
            inputs: Vec::new(),
            outputs: vec![PlannedOutput::new(
                address.clone(),
                500,
                OutputRole::Payment,
            )],
            change_address: address.clone(),
            change_tag: None,
            clear_leg: Some(ClearLeg::Shield {
                nonce: 0,
                debit_amount: 1000,
            }),
        };
        // Valid points that prove nothing: alpha, beta and alpha of a verifying key.
        let points = &keys[0].verifying_key().to_bytes()[2..];
        let proof = ProofBytes([&points[..144], &points[..48]].concat().try_into().unwrap());
        let shield = plan.build(&genesis, &key, rng).unwrap().finish(proof);
        let (clear_key, payee) = (key.derive_clear_key(), genesis.shards[1].treasury);
        let transfer =
            build_clear_transfer(&genesis, &anchor_opening, &clear_key, 1, payee, 9).unwrap();
        let transactions = vec![Arc::new(shield), Arc::new(transfer)];

        let first_parent = ledger.chains[&chain].clone();
        ledger.save_transactions(SHARD, &transactions).unwrap();
        let chains = [ChainId::Root, genesis.get_parent(chain).unwrap(), chain];
        let mut parents = chains.map(|chain| ledger.chains[&chain].clone()).to_vec();
        parents.push(first_parent);
        ledger.advance_epoch(&[]);
        let get_child = |parent: &TestChain| {
            ledger.chains[&parent.state.header.chain].blocks[parent.blocks.len()].clone()
        };
        let blocks = parents.iter().map(get_child).collect();
        Self {
            genesis,
            ledger,
            transactions,
            blocks,
            parents,
            address,
            viewing_key,
            ceremony,
            transcripts,
            keys,
        }
    }

    pub fn create_network(&self) -> Network {
        let committees = self
            .genesis
            .list_chains()
            .filter_map(|chain| self.genesis.get_committee(chain));
        let nodes = committees
            .flat_map(|committee| &committee.members)
            .map(|key| NodeEndpoint {
                public_key: *key,
                peer_address: "127.0.0.1:1".into(),
                api_url: "http://127.0.0.1:1".into(),
            });
        Network {
            format_version: NETWORK_FILE_VERSION,
            operators: Vec::new(),
            gateways: vec!["http://127.0.0.1:1".into()],
            nodes: nodes.collect(),
            key_changes: Vec::new(),
            genesis: self.genesis.clone(),
        }
    }

    fn create_segment_target<T: Linked + BorshSerialize + BorshDeserialize>(
        &'static self,
        name: &str,
        blocks: Vec<T>,
    ) -> Target {
        let segment = self.ledger.network.certify_blocks(blocks);
        let Header { chain, height, .. } = *segment.blocks[0].header();
        Target::from_values(name, [segment], move |segment: Segment<T>| {
            let match_count = segment
                .blocks
                .iter()
                .filter(|block| block.matches_header())
                .count();
            segment.verify(&self.genesis, chain, height).is_ok() && match_count > 0
        })
    }

    pub fn list_protocol_targets(&'static self) -> Vec<Target> {
        let (genesis, network) = (&*self.genesis, &self.ledger.network);
        let verifier = Verifier::new(genesis).unwrap();
        let shard = &self.ledger.chains[&ChainId::Shard(SHARD)];
        let Block {
            header: root_header,
            body: Body::Root(root_body),
        } = &self.blocks[0]
        else {
            unreachable!("the first block is the root's")
        };
        let outputs = &self.transactions[0].effects.outputs;
        let compact_outputs = outputs
            .iter()
            .map(|output| output.compact.clone())
            .collect();
        let checkpoint = Checkpoint {
            proof: network.certify_header(&shard.state.header),
            local_frontier: shard.state.frontier().clone(),
            receipt_frontier: self.ledger.chains[&ChainId::Root].state.frontier().clone(),
        };
        let fence_request = FenceRequest {
            shard: SHARD,
            nonce: [1; 32],
        };
        let fence = network.build_fence(&fence_request.nonce, 1, &shard.state.header);
        let scanner = OutputScanner::new(&self.viewing_key);
        let mut changed = self.ledger.clone();
        changed.committees = network.create_tracker();
        changed.replace_keys(ChainId::Root, 1);
        changed.advance_epoch(&[]);
        let states = changed.chains.values().map(|chain| chain.state.clone());
        let (changed_network, committees) = (&changed.network, changed.committees.clone());
        let recording_block = changed.chains[&ChainId::Shard(SHARD)]
            .blocks
            .last()
            .cloned();
        let headers =
            (self.blocks.iter()).map(|block| changed_network.certify_header(&block.header));
        vec![
            Target::from_values(
                "transactions",
                [self.transactions.clone()],
                move |transactions| {
                    let TestChain { state, entries, .. } = &self.parents[3];
                    let _ = verifier.verify_transactions(
                        &transactions
                            .iter()
                            .map(|entry| &**entry)
                            .collect::<Vec<_>>(),
                    );
                    let timestamp_ms = state.header.context.timestamp_ms;
                    let valid = transactions.iter().filter(|entry| {
                        check_transaction(genesis, state, entries, timestamp_ms, entry).is_ok()
                    });
                    valid.count() > 0
                },
            )
            .with_cost(2),
            Target::from_values("output", outputs.clone(), move |output: Output| {
                scanner.open_as_payee(&output.compact).is_some()
                    & output.compact.recover_lookup_key().is_some()
                    & output.open_as_payer(&self.viewing_key).is_some()
            }),
            Target::from_values("block", self.blocks.clone(), move |block: Block| {
                let parents = self.parents.iter();
                let results = parents
                    .map(|parent| execute_block(genesis, &parent.state, &parent.entries, &block));
                results.flatten().count() > 0
            }),
            // A Byzantine quorum of a child chain can certify any header.
            Target::from_values(
                "certified_header",
                [0, 1, 3].map(|index| self.blocks[index].header.clone()),
                move |header: Header| {
                    let _ = (header.batch_header(), header.anchor_opening());
                    genesis.get_committee(header.chain).is_some() && self.report_header(&header)
                },
            )
            .with_cost(2),
            Target::from_values("header_proof", headers, move |proof: HeaderProof| {
                proof.verify(&committees, proof.header.chain).is_ok()
            }),
            Target::from_values(
                "block_with_key_change",
                recording_block,
                move |block: Block| {
                    execute_block(genesis, &shard.state, &shard.entries, &block).is_ok()
                },
            ),
            self.create_segment_target("block_segment", shard.blocks[1..].to_vec()),
            self.create_segment_target(
                "compact_block_segment",
                shard.blocks[1..]
                    .iter()
                    .filter_map(CompactBlock::from_block)
                    .collect(),
            ),
            self.create_segment_target(
                "compact_epoch_segment",
                vec![CompactEpoch::new(
                    root_header.clone(),
                    root_body,
                    vec![compact_outputs],
                )],
            ),
            Target::from_values(
                "network_status",
                [NetworkStatus::new(
                    network.certify_header(root_header),
                    root_body,
                )],
                move |status| status.verify(genesis).is_ok(),
            ),
            Target::from_values("checkpoint", [checkpoint], move |checkpoint| {
                checkpoint.verify(genesis, SHARD).is_ok()
            }),
            Target::from_values("fence", [fence], move |fence: Fence| {
                fence
                    .verify(&self.ledger.committees, &fence_request)
                    .is_ok()
            }),
            Target::from_values("chain_state", states, |state: ChainState| {
                state.matches_header()
            }),
        ]
    }

    /// Certifies `header`, and returns whether a block of an adjacent chain can hold it.
    fn report_header(&self, header: &Header) -> bool {
        let proof = Arc::new(self.ledger.network.certify_header(header));
        let mut report = self.ledger.create_shard_report(&self.blocks[3]);
        Arc::make_mut(&mut report).proof = (*proof).clone();
        let results = self.parents[..3].iter().map(|parent| {
            let mut context = parent.state.header.context;
            (context.timestamp_ms, context.view) = (self.ledger.now_ms + 1, context.view + 1);
            let mut builder =
                BlockBuilder::new(&self.genesis, &parent.state, &parent.entries, context)?;
            match parent.state.header.chain {
                ChainId::Root => builder.add_zone_report(&proof)?,
                ChainId::Zone(_) => builder.add_shard_report(&report)?,
                ChainId::Shard(_) => builder.set_mint(&proof)?,
            }
            builder.finish()
        });
        results.flatten().count() > 0
    }

    pub fn list_text_targets(&'static self) -> Vec<Target> {
        let network_id = self.genesis.id();
        let address = self.address.to_text(network_id);
        let request = PaymentUri {
            amount: Some(5),
            memo: "memo".parse().ok(),
            expires_at_ms: Some(1),
            tag_key: Some(TagKey([1; 16])),
            ledger_expiry_ms: Some(1),
            unsigned_tag_key: None,
            ..PaymentUri::from_address(self.address.clone())
        };
        let clear_address = ClearAddress {
            shard: SHARD,
            account: self.genesis.shards[0].treasury,
        };
        let phrase = Mnemonic::generate(&mut ChaCha20Rng::seed_from_u64(0)).to_phrase();
        let tables = [
            "to,amount,note\n@,\"1,234.50\",a\nTotal,1234.50,\n",
            "\u{feff}sep=;\nName;Lohn;Konto\nMüller;1.234,50 €;@\nSumme;1.234,50 €;\n",
            "工号\t钱包地址\t实发金额\n1\t@\t￥９８７\n",
        ];
        let mut tables = tables
            .map(|table| table.replace('@', &address).into_bytes())
            .to_vec();
        let utf_16 = format!("\u{feff}to\tamount\r\n{address}\t12.5\r\n");
        tables.push(utf_16.encode_utf16().flat_map(u16::to_le_bytes).collect());
        let parts = WORKBOOK_PARTS
            .map(|(_, part)| part)
            .join("|")
            .replace('@', &address)
            .into_bytes();
        let workbooks = [CompressionMethod::Stored, CompressionMethod::Deflated]
            .map(|method| create_workbook(&parts, method));
        let read_file = move |bytes: &[u8]| {
            let parse_payee = |text: &str| {
                PaymentUri::parse_payee(text, network_id).map_err(|error| error.to_string())
            };
            read_payroll(bytes, &ReadOptions::default(), parse_payee)
                .map_err(|error| error.to_string())
                .is_ok()
        };
        vec![
            Target::from_texts("payee", &[&address, &request.to_uri(network_id)], |text| {
                PaymentUri::parse_payee(text, network_id).is_ok()
            }),
            // A mutated text never has a valid checksum, so its payload is a target too.
            Target::from_values("payment_request", [request], |request| {
                let parsed = PaymentUri::parse_payee(&request.to_uri(network_id), network_id);
                parsed.is_ok_and(|parsed| {
                    parsed == request && parsed.plan_output(1).memo.to_string().len() < 200
                })
            }),
            Target::from_texts(
                "clear_address",
                &[&clear_address.to_text(network_id)],
                |text| ClearAddress::from_text(text, network_id).is_ok(),
            ),
            Target::from_texts("mnemonic", &[&phrase], |text| Mnemonic::parse(text).is_ok()),
            create_text_target::<Amount>("amount", &["12.50", "184467440737095516.15"]),
            create_text_target::<ChainId>("chain_id", &["root", "zone-1", "shard-127"]),
            create_text_target::<Memo>("memo", &["工资, January"]),
            Target::from_texts(
                "network_file",
                &[&self.create_network().to_toml()],
                |text| {
                    let network = Network::from_toml(text).map_err(|error| error.to_string());
                    network.is_ok_and(|network| {
                        let genesis = &network.genesis;
                        genesis
                            .list_chains()
                            .for_each(|chain| drop(create_genesis_block(genesis, chain)));
                        true
                    })
                },
            )
            .with_cost(4),
            Target::new("payroll_csv", tables, read_file),
            Target::new("payroll_xlsx", workbooks.into(), read_file),
            Target::new("payroll_xlsx_parts", vec![parts], move |parts| {
                read_file(&create_workbook(parts, CompressionMethod::Stored))
            }),
        ]
    }

    pub fn list_proof_targets(&'static self) -> Vec<Target> {
        let key = &self.keys[Shape::Pay as usize];
        let proof = self.transactions[0].authorization.proof.unwrap();
        vec![
            Target::from_values("proof", [proof], |bytes| {
                let proof = Proof::from_bytes(&bytes);
                proof
                    .inspect(|proof| assert_eq!(proof.to_bytes(), bytes))
                    .is_some()
            }),
            Target::new(
                "verifying_key",
                vec![key.verifying_key().to_bytes()],
                |bytes| VerifyingKey::from_bytes(Shape::Pay, bytes).is_ok(),
            )
            .with_cost(4),
            Target::new("proving_key", vec![key.to_bytes()], |bytes| {
                ProvingKey::from_bytes(Shape::Pay, bytes, Digest::from_file_contents(bytes)).is_ok()
            })
            .with_cost(4),
            Target::new("ceremony_transcript", self.transcripts.clone(), |bytes| {
                self.ceremony.verify_transcript(bytes).is_ok()
            })
            .with_cost(20),
        ]
    }
}

//! Encodes the statuses of all shards in about a third of their fixed size. Each field is the wrapping
//! difference from that of the previous shard, as a zigzag LEB128 number of the least length.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{chain::ShardId, encoding::build_invalid_data_error, header::ShardStatus};

type Fields = [u64; 8];

fn list_fields(status: &ShardStatus) -> Fields {
    [
        status.shard.0.into(),
        status.height,
        status.timestamp_ms,
        status.batch_count,
        status.minted_epoch,
        status.minted_active_time_ms,
        status.clear_total,
        status.net_shielded.cast_unsigned(),
    ]
}

fn build_status(fields: Fields) -> io::Result<ShardStatus> {
    let shard = u8::try_from(fields[0]);
    Ok(ShardStatus {
        shard: ShardId(shard.map_err(|_| build_invalid_data_error("a shard index exceeds 255"))?),
        height: fields[1],
        timestamp_ms: fields[2],
        batch_count: fields[3],
        minted_epoch: fields[4],
        minted_active_time_ms: fields[5],
        clear_total: fields[6],
        net_shielded: fields[7].cast_signed(),
    })
}

fn append_difference(bytes: &mut Vec<u8>, difference: i64) {
    let mut number = ((difference << 1) ^ (difference >> 63)).cast_unsigned();
    while number >= 0x80 {
        bytes.push(number as u8 | 0x80);
        number >>= 7;
    }
    bytes.push(number as u8);
}

fn read_difference(reader: &mut impl io::Read) -> io::Result<i64> {
    let mut number = 0u64;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = u8::deserialize_reader(reader)?;
        let bits = u64::from(byte & 0x7f);
        if (bits << shift) >> shift != bits || (byte == 0 && shift > 0) {
            break;
        }
        number |= bits << shift;
        if byte < 0x80 {
            return Ok((number >> 1).cast_signed() ^ -(number & 1).cast_signed());
        }
    }
    Err(build_invalid_data_error(
        "a number has a trailing zero byte, or exceeds 64 bits",
    ))
}

pub(super) fn serialize_statuses(
    statuses: &[ShardStatus],
    writer: &mut impl io::Write,
) -> io::Result<()> {
    let (mut bytes, mut previous_fields) =
        (Vec::with_capacity(32 * statuses.len()), Fields::default());
    for fields in statuses.iter().map(list_fields) {
        for (field, previous_field) in fields.into_iter().zip(previous_fields) {
            append_difference(&mut bytes, field.wrapping_sub(previous_field).cast_signed());
        }
        previous_fields = fields;
    }
    let status_count = u32::try_from(statuses.len()).map_err(io::Error::other)?;
    status_count.serialize(writer)?;
    writer.write_all(&bytes)
}

pub(super) fn deserialize_statuses(reader: &mut impl io::Read) -> io::Result<Vec<ShardStatus>> {
    let mut fields = Fields::default();
    let statuses = (0..u32::deserialize_reader(reader)?).map(|_| {
        for field in &mut fields {
            *field = field.wrapping_add_signed(read_difference(reader)?);
        }
        build_status(fields)
    });
    statuses.collect()
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn statuses_of_any_magnitude_survive_the_encoding() {
        let mut rng = StdRng::seed_from_u64(1);
        let mut statuses = Vec::from_iter([0, u64::MAX, 1 << 63, 0].map(|value| [value; 8]));
        statuses.extend(
            (0..200).map(|_| [(); 8].map(|()| rng.random::<u64>() >> rng.random_range(0..64))),
        );
        let statuses = Vec::from_iter(statuses.into_iter().map(|mut fields| {
            fields[0] %= 256;
            build_status(fields).unwrap()
        }));
        let mut bytes = Vec::new();
        serialize_statuses(&statuses, &mut bytes).unwrap();
        assert_eq!(deserialize_statuses(&mut &bytes[..]).unwrap(), statuses);
    }

    /// Rule ENC-2.
    #[test]
    fn a_number_has_one_encoding() {
        let overflow = [[0xff; 9].as_slice(), &[0x02]].concat();
        for bytes in [&[0x80, 0x00][..], &overflow, &[0x81; 11], &[0x81]] {
            assert!(read_difference(&mut &bytes[..]).is_err(), "{bytes:02x?}");
        }
    }
}

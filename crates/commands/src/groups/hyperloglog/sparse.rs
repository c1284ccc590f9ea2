//! The sparse encoding: runs of registers that have one value.
//!
//! ```text
//! 00nnnnnn            n + 1 zeros
//! 01nnnnnn nnnnnnnn   n + 1 zeros
//! 1vvvvvnn            n + 1 registers of the value v + 1
//! ```
//!
//! The same registers have many encodings. Runs are split and joined where Redis does, so that an import's copy
//! stays equal to its source. A client can write any bytes, so each function gives `None` for a corrupted string.

use super::registers::{Histogram, Observation, REGISTER_COUNT, Registers};

const MAX_VALUE: u8 = 32;
const MAX_VALUE_RUN: usize = 4;
const MAX_SHORT_ZERO_RUN: usize = 64;
/// How many steps are taken after a change to join the runs around it.
const JOINING_STEPS: usize = 5;

#[derive(Clone, Copy)]
struct Run {
    value: u8,
    registers: usize,
    /// The length of its encoding.
    bytes: usize,
}

impl Run {
    #[inline]
    fn at(body: &[u8], offset: usize) -> Option<Self> {
        let first = *body.get(offset)?;
        let low_bits = usize::from(first & 0x3f);
        Some(match first >> 6 {
            0 => Self { value: 0, registers: low_bits + 1, bytes: 1 },
            1 => {
                let registers = (low_bits << 8) + usize::from(*body.get(offset + 1)?) + 1;
                Self { value: 0, registers, bytes: 2 }
            }
            _ => Self { value: ((first >> 2) & 0x1f) + 1, registers: low_bits % 4 + 1, bytes: 1 },
        })
    }
}

fn value_run(value: u8, registers: usize) -> u8 {
    0x80 | ((value - 1) << 2) | (registers - 1) as u8
}

fn push_run(out: &mut Vec<u8>, value: u8, registers: usize) {
    match (value, registers) {
        (_, 0) => {}
        (0, ..=MAX_SHORT_ZERO_RUN) => out.push((registers - 1) as u8),
        (0, _) => out.extend((0x4000 | (registers - 1) as u16).to_be_bytes()),
        _ => out.push(value_run(value, registers)),
    }
}

/// The run that has some register.
struct FoundRun {
    run: Run,
    offset: usize,
    first_register: usize,
    /// The offset of the run before it, or its own if it is the first.
    previous_offset: usize,
}

fn find(body: &[u8], register: usize) -> Option<FoundRun> {
    let (mut offset, mut previous_offset, mut first_register) = (0, 0, 0);
    loop {
        let run = Run::at(body, offset)?;
        if register < first_register + run.registers {
            return Some(FoundRun { run, offset, first_register, previous_offset });
        }
        previous_offset = offset;
        offset += run.bytes;
        first_register += run.registers;
    }
}

pub fn get(body: &[u8], register: usize) -> Option<u8> {
    Some(find(body, register)?.run.value)
}

/// What came of [`raise`].
pub enum Raised {
    Done,
    /// The encoding cannot hold the rank, or would be too long. Nothing has changed.
    NeedsDense,
}

pub fn raise(body: &mut Vec<u8>, observation: Observation, most_bytes: usize) -> Option<Raised> {
    let Observation { register, rank } = observation;
    if rank > MAX_VALUE {
        return Some(Raised::NeedsDense);
    }
    let FoundRun { run, offset, first_register, previous_offset } = find(body, register)?;
    if run.value >= rank {
        return Some(Raised::Done);
    }
    let (mut split, before) = (Vec::new(), register - first_register);
    push_run(&mut split, run.value, before);
    push_run(&mut split, rank, 1);
    push_run(&mut split, run.value, run.registers - before - 1);
    if split.len() > run.bytes && body.len() + split.len() - run.bytes > most_bytes {
        return Some(Raised::NeedsDense);
    }
    body.splice(offset..offset + run.bytes, split);
    join_runs(body, previous_offset);
    Some(Raised::Done)
}

fn join_runs(body: &mut Vec<u8>, mut offset: usize) {
    for _ in 0..JOINING_STEPS {
        let Some(run) = Run::at(body, offset) else { return };
        let next =
            Run::at(body, offset + run.bytes).filter(|it| it.value > 0 && it.value == run.value);
        match next.map(|next| run.registers + next.registers) {
            Some(registers @ ..=MAX_VALUE_RUN) => {
                body.remove(offset);
                body[offset] = value_run(run.value, registers);
            }
            _ => offset += run.bytes,
        }
    }
}

/// Shows each run with its first register. Together they must have every register once.
fn for_each_run(body: &[u8], mut visit: impl FnMut(usize, Run)) -> Option<()> {
    let (mut offset, mut register) = (0, 0);
    while offset < body.len() {
        let run = Run::at(body, offset).filter(|run| register + run.registers <= REGISTER_COUNT)?;
        visit(register, run);
        offset += run.bytes;
        register += run.registers;
    }
    (register == REGISTER_COUNT).then_some(())
}

pub fn merge_into(body: &[u8], registers: &mut Registers) -> Option<()> {
    for_each_run(body, |first, run| {
        if run.value > 0 {
            registers[first..][..run.registers].iter_mut().for_each(|it| *it = run.value.max(*it));
        }
    })
}

pub fn histogram(body: &[u8]) -> Option<Histogram> {
    let mut histogram = [0; _];
    for_each_run(body, |_, run| histogram[usize::from(run.value)] += run.registers as u32)?;
    Some(histogram)
}

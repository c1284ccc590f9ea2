//! Every command that a node knows, and what it takes.
//!
//! The names, arities and key positions come from the node's own reply to `COMMAND`, so a new command
//! is attacked without a change here. The rest is found by trying harmless arguments.

use anyhow::Context;
use resp::RespReply;

use crate::cluster::InProcessCluster;
use crate::requests::{Request, TAG};

/// The options that are tried on every command. `#` stands for a number, and `$` for any text.
pub const OPTIONS: &str = "MATCH $,COUNT #,TYPE string,TYPE $,FILTERBY PATTERN $,FILTERBY ACLCAT $,\
    EX #,PX #,EXAT #,PXAT #,NX,XX,GT,LT,GET,KEEPTTL,PERSIST,IFEQ $,REPLACE,DB #,LEN,IDX,\
    MINMATCHLEN #,WITHMATCHLEN,# WITHVALUES,NOVALUES,SAMPLES #,SYNC,ASYNC,ID #,3 SETNAME $,# #,# # BIT,\
    GET i64 #,SET u13 # #,INCRBY i64 # #,OVERFLOW FAIL,#";

pub struct Signature {
    /// The command, and its subcommand if it is one.
    pub name: Vec<String>,
    pub required: Vec<ArgKind>,
    /// What may follow any number of times.
    pub repeated: Vec<ArgKind>,
    pub options: Vec<&'static str>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ArgKind {
    Key,
    Number,
    Text,
    /// What `RESTORE` takes.
    Payload,
    /// One of these words.
    Keyword(&'static str),
}

pub fn learn(cluster: &mut InProcessCluster) -> anyhow::Result<Vec<Signature>> {
    let table = cluster.call(TAG.as_bytes(), &[Request::of("COMMAND")])?;
    let (table, _) = RespReply::parse(&table)?.context("the reply is whole")?;
    let mut signatures = Vec::new();
    declare(&table, &mut signatures).context("the reply to COMMAND has another form")?;
    // `DEBUG` damages a lane on purpose, and release builds lack it.
    signatures.retain(|signature| signature.name[0] != "debug");
    signatures.iter_mut().try_for_each(|signature| signature.refine(cluster))?;
    Ok(signatures)
}

fn declare(commands: &RespReply<'_>, signatures: &mut Vec<Signature>) -> Option<()> {
    for command in commands.as_array()? {
        let [name, arity, _, first, last, step, .., subcommands] = command.as_array()? else {
            return None;
        };
        let name = str::from_utf8(name.as_bytes()?).ok()?.split('|').map(str::to_owned);
        let name: Vec<_> = name.collect();
        let [arity, first, last, step] = [arity, first, last, step].map(RespReply::as_integer);
        let (arity, first, last, step) = (arity?, first?, last?, step?.max(1));
        let kind = |index: i64| {
            let is_key =
                index >= first && (last < 0 || index <= last) && (index - first) % step == 0;
            if is_key { ArgKind::Key } else { ArgKind::Text }
        };
        let words = arity.abs();
        let required = (name.len() as i64..words).map(kind).collect();
        let repeated = (words..words + step).filter(|_| arity < 0).map(kind).collect();
        signatures.push(Signature { name, required, repeated, options: Vec::new() });
        declare(subcommands, signatures)?;
    }
    Some(())
}

impl Signature {
    fn refine(&mut self, cluster: &mut InProcessCluster) -> anyhow::Result<()> {
        // No harmless argument would reveal what these take.
        match &*self.name[0] {
            "bitop" => self.required[0] = ArgKind::Keyword("AND OR XOR NOT"),
            "restore" | "restore-asking" => {
                self.required =
                    vec![ArgKind::Key, ArgKind::Keyword("0 0 1 1000000"), ArgKind::Payload];
                self.options = vec!["REPLACE", "REPLACE", "ABSTTL", "IDLETIME #"];
            }
            _ => {}
        }
        let mut accepts = |words: &[String]| {
            let reply = cluster.call(TAG.as_bytes(), &[Request::of(&words.join(" "))])?;
            anyhow::Ok(!reply.starts_with(b"-"))
        };
        let harmless = |kind: &ArgKind| if *kind == ArgKind::Key { TAG } else { "1" }.to_owned();
        let least: Vec<_> =
            self.name.iter().cloned().chain(self.required.iter().map(harmless)).collect();
        let with = |more: &str| [&least[..], &[more.to_owned()]].concat();
        if !accepts(&least)? {
            return Ok(());
        }
        for (index, kind) in self.required.iter_mut().enumerate() {
            let mut words = least.clone();
            words[self.name.len() + index] = "x".to_owned();
            if *kind == ArgKind::Text && !accepts(&words)? {
                *kind = ArgKind::Number;
            }
        }
        if self.repeated != [ArgKind::Text] || accepts(&with("x x x"))? {
            return Ok(());
        }
        if accepts(&with("x x x x"))? {
            self.repeated.push(ArgKind::Text);
            return Ok(());
        }
        for option in OPTIONS.split(',') {
            if accepts(&with(&option.replace(['#', '$'], "1")))? {
                self.options.push(option);
            }
        }
        self.repeated.clear();
        Ok(())
    }
}

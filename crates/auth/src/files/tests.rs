use tempfile::NamedTempFile;

use super::*;
use crate::{AuthArgs, CallerArgs};

fn file_of(bytes: impl AsRef<[u8]>) -> NamedTempFile {
    let file = NamedTempFile::new().unwrap();
    std::fs::write(&file, bytes).unwrap();
    file
}

fn utf16(text: &str, to_bytes: fn(u16) -> [u8; 2]) -> Vec<u8> {
    text.encode_utf16().flat_map(to_bytes).collect()
}

fn passwords_of(bytes: impl AsRef<[u8]>) -> Result<Vec<String>, String> {
    let file = file_of(bytes);
    let args = CallerArgs { password_file: Some(file.path().into()), ..CallerArgs::default() };
    args.load().map(|it| it.passwords().to_vec()).map_err(|error| format!("{error:#}"))
}

#[test]
fn line_endings_blank_lines_and_utf16_change_no_password() {
    for bytes in [
        "sésame\nsecond".into(),
        "\r\nsésame\r\n \t\r\nsecond\r\n\r\n".into(),
        utf16("\u{feff}sésame\r\nsecond\r\n", u16::to_le_bytes),
        utf16("\u{feff}sésame\nsecond\n", u16::to_be_bytes),
    ] {
        assert_eq!(passwords_of(bytes).unwrap(), ["sésame", "second"]);
    }
}

#[test]
fn an_unusual_password_that_has_one_meaning_is_kept_whole() {
    for password in
        ["open  sesame", "a#b", "//8K+x==", ";x", "it's", "\"a", "\"", "a=b", "\u{fffd}"]
    {
        assert_eq!(passwords_of(format!("{password}\n")).unwrap(), [password]);
    }
}

#[test]
fn an_ambiguous_line_is_refused_by_its_number_and_never_quoted() {
    for (bytes, advice) in [
        ("# sesame\nword".into(), "line 1 seems to have a comment"),
        ("word\n\n#sesame".into(), "line 3 seems to have a comment"),
        ("sesame # since May".into(), "line 1 seems to have a comment"),
        ("// sesame\nword".into(), "line 1 seems to have a comment"),
        ("word\nsesame \n".into(), "line 2 begins or ends with white space"),
        ("\tsesame".into(), "line 1 begins or ends with white space"),
        ("sesame\u{a0}".into(), "line 1 begins or ends with white space"),
        ("sesame\rword".into(), "line 1 has an invisible character"),
        ("word\n\u{feff}sesame".into(), "line 2 has an invisible character"),
        ("\u{202a}sesame".into(), "line 1 has an invisible character"),
        ("sesame\u{200d}".into(), "line 1 has an invisible character"),
        ("open\u{2066}sesame".into(), "line 1 has an invisible character"),
        (";old sesame\nword".into(), "line 1 seems to have a comment"),
        ("export STRIPEWELL_PASSWORD=sesame".into(), "line 1 begins with the name of a setting"),
        ("password = \"sesame\"".into(), "line 1 begins with the name of a setting"),
        ("password: sesame".into(), "line 1 begins with the name of a setting"),
        ("REDIS_PASSWORD=sesame".into(), "line 1 begins with the name of a setting"),
        ("\"sesame\"".into(), "line 1 has a pair of quotes"),
        ("“sesame”".into(), "line 1 has a pair of quotes"),
        ("requirepass sesame".into(), "line 1 begins with the name of a setting"),
        ("\u{feff}sesame".into(), "line 1 begins with a byte order mark"),
        (b"word\nsesame\xe9".to_vec(), "line 2 is not UTF-8"),
        (utf16("sesame", u16::to_le_bytes), "line 1 is not UTF-8"),
        (" \n".into(), "is empty"),
    ] {
        let error = passwords_of(bytes).expect_err(advice);
        assert!(error.contains(advice) && !error.contains("sesame"), "{error}");
    }
}

#[test]
fn a_variable_may_hold_any_one_secret_but_no_comment_beside_it() {
    assert_eq!(secrets_in_variable("#sesame \n").unwrap(), ["#sesame "]);
    assert!(secrets_in_variable("# production\nsesame").is_err());
}

#[test]
fn a_password_for_another_service_is_one_line_without_its_trailing_space() {
    let read = |text: &str| read_login_password(file_of(text).path(), "--flag");
    assert_eq!(read("sesame \r\n\n").unwrap(), "sesame");
    assert!(format!("{:#}", read("sesame\n\nother").unwrap_err()).contains("line 3"));
    assert!(read("# etcd\nsesame").is_err());
}

#[test]
fn users_are_read_whatever_mark_their_file_begins_with() {
    for bytes in ["\u{feff}user a".into(), utf16("\u{feff}user a", u16::to_le_bytes)] {
        let file = file_of(bytes);
        let args = AuthArgs { acl_file: Some(file.path().into()), ..AuthArgs::default() };
        assert_eq!(args.load().unwrap().acl_text(), Some("user a"));
    }
}

#[test]
fn no_certificate_of_a_bundle_is_skipped_however_it_was_saved() {
    let pem = rcgen::generate_simple_self_signed(["a".to_owned()]).unwrap().cert.pem();
    for bytes in [
        format!("\u{feff}{pem}\u{feff}{pem}").into(),
        format!("{pem}  {}", pem.replace('\n', " \r\n  ")).into(),
        [b"# Soci\xe9t\xe9\n", pem.repeat(2).as_bytes()].concat(),
        utf16(&format!("\u{feff}{pem}{pem}"), u16::to_le_bytes),
    ] {
        assert_eq!(crate::authorities(file_of(bytes).path(), "--flag").unwrap().len(), 2);
    }
}

#[test]
fn no_invisible_character_changes_a_user_s_password_or_hides_a_user() {
    for text in ["user a on >sesame\u{202c}", "# old\u{2028}user a on >sesame"] {
        let error = format!("{:#}", read_users(file_of(text).path()).unwrap_err());
        assert!(error.contains("line 1 has an invisible") && !error.contains("sesame"), "{error}");
    }
}

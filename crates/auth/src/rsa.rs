//! Signs handshakes with an RSA key. The signature is most of such a handshake's cost, and AWS-LC makes it up to
//! three times as fast as ring does (journal/1021).

use std::sync::Arc;

use aws_lc_rs::rand::SystemRandom;
use aws_lc_rs::signature::{RSA_PSS_SHA256, RsaKeyPair};
use rustls::pki_types::PrivateKeyDer;
use rustls::sign::{Signer, SigningKey};
use rustls::{SignatureAlgorithm, SignatureScheme};

/// Every client of TLS 1.3 must offer this.
const COMMON_SCHEME: SignatureScheme = SignatureScheme::RSA_PSS_SHA256;

#[derive(Debug)]
pub struct RsaKey {
    common: CommonSigner,
    /// The same key, for the clients of TLS 1.2 that offer only other schemes.
    general: Arc<dyn SigningKey>,
}

#[derive(Clone, Debug)]
struct CommonSigner(Arc<RsaKeyPair>);

impl RsaKey {
    pub fn new(key: &PrivateKeyDer<'_>, general: Arc<dyn SigningKey>) -> anyhow::Result<Self> {
        let pair = match key {
            PrivateKeyDer::Pkcs1(_) => RsaKeyPair::from_der(key.secret_der()),
            _ => RsaKeyPair::from_pkcs8(key.secret_der()),
        };
        Ok(Self { common: CommonSigner(Arc::new(pair?)), general })
    }
}

impl SigningKey for RsaKey {
    fn choose_scheme(&self, offered: &[SignatureScheme]) -> Option<Box<dyn Signer>> {
        if offered.contains(&COMMON_SCHEME) {
            return Some(Box::new(self.common.clone()));
        }
        self.general.choose_scheme(offered)
    }

    fn algorithm(&self) -> SignatureAlgorithm {
        SignatureAlgorithm::RSA
    }
}

impl Signer for CommonSigner {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, rustls::Error> {
        let mut signature = vec![0; self.0.public_modulus_len()];
        let outcome = self.0.sign(&RSA_PSS_SHA256, &SystemRandom::new(), message, &mut signature);
        outcome.map_err(|_| rustls::Error::General("cannot sign with the RSA key".into()))?;
        Ok(signature)
    }

    fn scheme(&self) -> SignatureScheme {
        COMMON_SCHEME
    }
}

#[cfg(test)]
mod tests {
    use aws_lc_rs::encoding::AsDer;
    use aws_lc_rs::rsa::KeySize;
    use aws_lc_rs::signature::KeyPair;
    use ring::signature::{
        RSA_PKCS1_2048_8192_SHA256, RSA_PSS_2048_8192_SHA256, UnparsedPublicKey,
    };

    use super::*;

    #[test]
    fn the_common_scheme_and_an_older_one_both_give_good_signatures() -> anyhow::Result<()> {
        let pair = RsaKeyPair::generate(KeySize::Rsa2048)?;
        let der = PrivateKeyDer::Pkcs8(pair.as_der()?.as_ref().to_vec().into());
        let key = RsaKey::new(&der, rustls::crypto::ring::sign::any_supported_type(&der)?)?;
        let older = SignatureScheme::RSA_PKCS1_SHA256;
        for (scheme, check) in
            [(COMMON_SCHEME, &RSA_PSS_2048_8192_SHA256), (older, &RSA_PKCS1_2048_8192_SHA256)]
        {
            let signer = key.choose_scheme(&[older, scheme]).expect("both are supported");
            assert_eq!(signer.scheme(), scheme);
            let public_key = UnparsedPublicKey::new(check, pair.public_key().as_ref());
            assert!(public_key.verify(b"hello", &signer.sign(b"hello")?).is_ok());
        }
        Ok(())
    }
}

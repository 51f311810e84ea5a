//! The `credentials/` directory: the cluster's certificate authority, node certificates and the admin token.
//!
//! It is beside `cluster.toml` and outside every data directory, so a node that loses its data keeps its identity.

use crate::{
    NodeConfig, NodeId,
    files::{PUBLIC_MODE, SECRET_MODE, read_text, write_durably},
    protocol_version::PROTOCOL_VERSION,
};
use anyhow::{Context, ensure};
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose};
use rustls::{
    ClientConfig, ConfigBuilder, RootCertStore, ServerConfig, WantsVerifier,
    crypto::CryptoProvider,
    pki_types::{CertificateDer, PrivateKeyDer, UnixTime, pem::PemObject},
    server::WebPkiClientVerifier,
    time_provider::TimeProvider,
    version::TLS13,
};
use sha2::{Digest, Sha256};
use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

const AUTHORITY_CERTIFICATE: &str = "ca.pem";
const AUTHORITY_KEY: &str = "ca.key";
const ADMIN_TOKEN: &str = "admin.token";

/// Returns a new bearer token with 256 random bits.
pub fn generate_token() -> String {
    format!("mr_{:032x}{:032x}", rand::random::<u128>(), rand::random::<u128>())
}

/// Returns the SHA-256 of `token` in hex. Nodes store only this.
pub fn hash_token(token: &str) -> String {
    format!("{:x}", Sha256::digest(token))
}

/// Reads and writes the files of a `credentials/` directory.
#[derive(Clone, Debug)]
pub struct Credentials {
    directory: PathBuf,
}

impl Credentials {
    pub(crate) fn new(cluster_directory: &Path) -> Self {
        Self { directory: cluster_directory.join("credentials") }
    }

    /// Creates the certificate authority. Fails if the directory has the admin token of an earlier cluster.
    pub(crate) fn create_authority(&self) -> anyhow::Result<()> {
        ensure!(
            !self.directory.join(ADMIN_TOKEN).exists(),
            "{} has the keys of a cluster: put its cluster.toml back, or move the directory away to create a new cluster",
            self.directory.display()
        );
        let key = KeyPair::generate()?;
        let certificate = describe_authority().self_signed(&key)?;
        self.write_file(AUTHORITY_KEY, &key.serialize_pem(), SECRET_MODE)?;
        self.write_file(AUTHORITY_CERTIFICATE, &certificate.pem(), PUBLIC_MODE)
    }

    pub(crate) fn write_admin_token(&self, admin_token: &str) -> anyhow::Result<()> {
        self.write_file(ADMIN_TOKEN, &format!("{admin_token}\n"), SECRET_MODE)
    }

    /// Writes a key and a certificate that names the node's ID and, for HTTPS clients, its API host.
    pub(crate) fn issue_certificate(&self, node: &NodeConfig) -> anyhow::Result<()> {
        let host = node.get_api_host();
        ensure!(
            host.to_lowercase().parse().ok().is_none_or(|id: NodeId| id == node.id),
            "host `{host}` of {} is the ID of another node: use its fully qualified name or IP address",
            node.id
        );
        let issuer = Issuer::new(describe_authority(), KeyPair::from_pem(&self.read_file(AUTHORITY_KEY)?)?);
        let mut parameters = CertificateParams::new([node.id.to_string(), host.to_owned()])?;
        parameters.distinguished_name.push(DnType::CommonName, node.id.to_string());
        parameters.use_authority_key_identifier_extension = true;
        let key = KeyPair::generate()?;
        let pem = parameters.signed_by(&key, &issuer)?.pem() + &key.serialize_pem();
        self.write_file(&get_identity_file_name(node.id), &pem, SECRET_MODE)
    }

    /// Copies the authority's certificate, and the keys of `ids` only, to `destination`.
    pub(crate) fn copy_identities(&self, ids: &[NodeId], destination: &Self) -> anyhow::Result<()> {
        destination.write_file(AUTHORITY_CERTIFICATE, &self.read_file(AUTHORITY_CERTIFICATE)?, PUBLIC_MODE)?;
        for entry in std::fs::read_dir(&destination.directory)? {
            let path = entry?.path();
            let owner = path.file_name().and_then(|name| name.to_str()?.strip_suffix(".pem")?.parse::<NodeId>().ok());
            if owner.is_some_and(|id| !ids.contains(&id)) {
                std::fs::remove_file(&path).with_context(|| format!("cannot remove {}", path.display()))?;
            }
        }
        let mut file_names = ids.iter().map(|&id| get_identity_file_name(id));
        file_names.try_for_each(|name| destination.write_file(&name, &self.read_file(&name)?, SECRET_MODE))
    }

    /// Reads the admin token, which only the machine that created the cluster has.
    pub fn read_admin_token(&self) -> anyhow::Result<String> {
        Ok(self.read_file(ADMIN_TOKEN)?.trim().to_owned())
    }

    /// TLS for an HTTPS client: it trusts only the cluster's authority.
    pub fn load_api_client_config(&self) -> anyhow::Result<ClientConfig> {
        Ok(create_client_builder()?.with_root_certificates(self.load_roots()?).with_no_client_auth())
    }

    /// TLS for a node's HTTPS server. Clients authenticate with tokens.
    pub fn load_api_server_config(&self, id: NodeId) -> anyhow::Result<ServerConfig> {
        let (chain, key) = self.load_identity(id)?;
        Ok(create_server_builder()?.with_no_client_auth().with_single_cert(chain, key)?)
    }

    /// Mutual TLS for connections between nodes.
    pub(crate) fn load_peer_configs(&self, id: NodeId) -> anyhow::Result<(ClientConfig, ServerConfig)> {
        let roots = self.load_roots()?;
        let (chain, key) = self.load_identity(id)?;
        let mut client = create_client_builder()?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(chain.clone(), key.clone_key())?;
        let mut server = create_server_builder()?
            .with_client_cert_verifier(WebPkiClientVerifier::builder_with_provider(roots, create_provider()).build()?)
            .with_single_cert(chain, key)?;
        // Unread tickets would make the close of a send-only connection a reset, which discards its last frames.
        server.send_tls13_tickets = 0;
        client.alpn_protocols = vec![PROTOCOL_VERSION.into()];
        server.alpn_protocols.clone_from(&client.alpn_protocols);
        Ok((client, server))
    }

    fn load_roots(&self) -> anyhow::Result<Arc<RootCertStore>> {
        let mut roots = RootCertStore::empty();
        roots.add(self.load_pem(AUTHORITY_CERTIFICATE)?)?;
        Ok(Arc::new(roots))
    }

    fn load_identity(&self, id: NodeId) -> anyhow::Result<(Vec<CertificateDer<'static>>, PrivateKeyDer<'static>)> {
        let file_name = get_identity_file_name(id);
        Ok((vec![self.load_pem(&file_name)?], self.load_pem(&file_name)?))
    }

    fn load_pem<T: PemObject>(&self, file_name: &str) -> anyhow::Result<T> {
        let path = self.directory.join(file_name);
        T::from_pem_file(&path).with_context(|| format!("cannot read {}", path.display()))
    }

    fn read_file(&self, file_name: &str) -> anyhow::Result<String> {
        read_text(&self.directory.join(file_name))
    }

    fn write_file(&self, file_name: &str, contents: &str, mode: u32) -> anyhow::Result<()> {
        write_durably(&self.directory.join(file_name), contents, mode)
    }
}

fn get_identity_file_name(id: NodeId) -> String {
    format!("{id}.pem")
}

fn describe_authority() -> CertificateParams {
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name.push(DnType::CommonName, "metaroute cluster authority");
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    parameters
}

/// The wall clock, but never before the year 2000: `rcgen` makes certificates valid from 1975 to 4096, and a machine
/// that has lost its time starts in 1970.
#[derive(Debug)]
struct CertificateClock;

impl TimeProvider for CertificateClock {
    fn current_time(&self) -> Option<UnixTime> {
        const YEAR_2000: Duration = Duration::from_secs(946_684_800);
        Some(UnixTime::now().max(UnixTime::since_unix_epoch(YEAR_2000)))
    }
}

fn create_client_builder() -> Result<ConfigBuilder<ClientConfig, WantsVerifier>, rustls::Error> {
    ClientConfig::builder_with_details(create_provider(), Arc::new(CertificateClock)).with_protocol_versions(&[&TLS13])
}

fn create_server_builder() -> Result<ConfigBuilder<ServerConfig, WantsVerifier>, rustls::Error> {
    ServerConfig::builder_with_details(create_provider(), Arc::new(CertificateClock)).with_protocol_versions(&[&TLS13])
}

#[allow(deprecated, reason = "ring has no post-quantum key exchange, but builds with only a C compiler")]
fn create_provider() -> Arc<CryptoProvider> {
    rustls::crypto::ring::default_provider().into()
}

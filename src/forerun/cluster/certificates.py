"""Certificate authorities and the certificates that they issue. Keys are ECDSA P-256, the cheapest to verify."""

import ipaddress
from collections.abc import Iterable
from datetime import UTC, datetime, timedelta

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID
from msgspec import Struct

from forerun.net.access import User
from forerun.net.tls import Credentials

AUTHORITY_VALIDITY_DAYS = 20 * 365
DEFAULT_VALIDITY_DAYS = 2 * 365
_MAX_CLOCK_SKEW = timedelta(days=1)


class Authority(Struct, frozen=True):
    """A CA's certificate and private key, as PEM text."""

    certificate: str
    private_key: str


def create_authority(name: str) -> Authority:
    subject = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, name)])
    return _sign_authority(subject, ec.generate_private_key(ec.SECP256R1()))


def extend_authority(authority: Authority, validity_days: float) -> Authority:
    """Return a CA that lasts validity_days. It keeps its name and key, so old and new certificates stay compatible."""
    certificate = x509.load_pem_x509_certificate(authority.certificate.encode())
    if certificate.not_valid_after_utc > datetime.now(UTC) + timedelta(days=validity_days):
        return authority
    return _sign_authority(certificate.subject, _load_key(authority))


def sign_content(authority: Authority, content: bytes) -> bytes:
    return _load_key(authority).sign(content, ec.ECDSA(hashes.SHA256()))


def _load_key(authority: Authority) -> ec.EllipticCurvePrivateKey:
    key = serialization.load_pem_private_key(authority.private_key.encode(), None)
    assert isinstance(key, ec.EllipticCurvePrivateKey)
    return key


def _sign_authority(subject: x509.Name, key: ec.EllipticCurvePrivateKey) -> Authority:
    key_usage = x509.KeyUsage(
        digital_signature=False,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        key_cert_sign=True,
        crl_sign=True,
        encipher_only=False,
        decipher_only=False,
    )
    builder = (
        _create_builder(subject, key, AUTHORITY_VALIDITY_DAYS)
        .issuer_name(subject)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(key_usage, critical=True)
    )
    return Authority(_sign_certificate(builder, key), _encode_key(key))


def issue_credentials(
    authority: Authority,
    role: str,
    hosts: Iterable[str] = (),
    validity_days: float = DEFAULT_VALIDITY_DAYS,
    user: User | None = None,
) -> Credentials:
    """Issue a certificate for both client and server use. hosts become its subject alternative names."""
    authority_key = _load_key(authority)
    key = ec.generate_private_key(ec.SECP256R1())
    names: dict[x509.ObjectIdentifier, object] = {NameOID.ORGANIZATIONAL_UNIT_NAME: role}
    if user:
        names |= {NameOID.COMMON_NAME: user.name, NameOID.TITLE: user.role, NameOID.SERIAL_NUMBER: user.version}
    subject = x509.Name([x509.NameAttribute(oid, str(value)) for oid, value in names.items()])
    usages = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
    builder = (
        _create_builder(subject, key, validity_days)
        .issuer_name(x509.load_pem_x509_certificate(authority.certificate.encode()).subject)
        .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
        .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
        .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(authority_key.public_key()), critical=False)
    )
    if alternative_names := [_create_alternative_name(host) for host in hosts]:
        builder = builder.add_extension(x509.SubjectAlternativeName(alternative_names), critical=False)
    return Credentials(authority.certificate, _sign_certificate(builder, authority_key), _encode_key(key))


def _create_builder(
    subject: x509.Name, key: ec.EllipticCurvePrivateKey, validity_days: float
) -> x509.CertificateBuilder:
    now = datetime.now(UTC)
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - _MAX_CLOCK_SKEW)
        .not_valid_after(now + timedelta(days=validity_days))
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
    )


def _create_alternative_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _sign_certificate(builder: x509.CertificateBuilder, key: ec.EllipticCurvePrivateKey) -> str:
    return builder.sign(key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM).decode()


def _encode_key(key: ec.EllipticCurvePrivateKey) -> str:
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    ).decode()

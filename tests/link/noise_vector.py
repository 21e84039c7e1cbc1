#!/usr/bin/python3
"""Prints the values in noise_test.cpp, as another implementation of Noise computes them.

First: tools/install-packages vectors
"""
import hmac

from dissononce.extras.dh.dangerous.dh_nogen import NoGenDH
from dissononce.extras.meta.protocol.factory import NoiseProtocolFactory
from dissononce.dh.private import PrivateKey

PROTOCOL = NoiseProtocolFactory().get_noise_protocol("Noise_IX_25519_AESGCM_SHA256")
PROLOGUE = bytes([8]) + bytes([7] * 32)  # The protocol version, and the channel id.


def host(seed, dials):
    """With the static and the first ephemeral key that linking::Noise grows from this seed."""
    derive = lambda key, purpose: hmac.digest(key, purpose, "sha256")
    ratchet = derive(bytes([seed] * 32), b"link keys")
    static, ephemeral = (PrivateKey(derive(key, b"secret")) for key in (ratchet, derive(ratchet, b"next")))
    state = PROTOCOL.create_handshakestate(dh=NoGenDH(PROTOCOL.dh, ephemeral))
    state.initialize(PROTOCOL.pattern, dials, PROLOGUE, s=PROTOCOL.dh.generate_keypair(static))
    return state


dialer, answerer = host(1, True), host(2, False)
greeting, reply = bytearray(), bytearray()
dialer.write_message(bytes([0x02, 0x01, 3]), greeting)
answerer.read_message(bytes(greeting), bytearray())
answerer.write_message(bytes([0x05, 0x04, 6]), reply)
forth, back = dialer.read_message(bytes(reply), bytearray())
print("greeting", greeting.hex())
print("reply", reply.hex())
for name, cipher, route in ("forth", forth, [0x46, 0x05, 0x04]), ("back", back, [0x43, 0x02, 0x01]):
    for counter in range(2):
        header = bytes(route + [counter, 0])
        print(name, (header + cipher.encrypt_with_ad(header, b"mixcast")).hex())

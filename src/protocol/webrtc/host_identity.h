#pragma once

#include <string_view>

// What every native host shows a browser. All of it is public, and the same everywhere.
//
// A data channel only carries datagrams that would otherwise travel as bare UDP: links encrypt and
// authenticate inside it, and the origin signs the stream. So DTLS has nothing to prove, and a browser can
// reach a host knowing only its address, with no signalling. journal/data-channels.md has the alternatives.
namespace mixcast::rtc {

// web/peer.js has this too, and the certificate's fingerprint.
inline constexpr std::string_view kHostPassword = "mixcast+has+no+password";

// A P-256 scalar.
inline constexpr std::string_view kHostKey = "mixcast: this key is not secret.";
inline constexpr std::string_view kHostCertificate = R"(-----BEGIN CERTIFICATE-----
MIIBIDCBxwIUCaCjuKD2/LQ3daVWxL80eSgzD/4wCgYIKoZIzj0EAwIwEjEQMA4G
A1UEAwwHbWl4Y2FzdDAgFw0yNzAxMDUwODAzMjhaGA8yMTI2MTIxMjA4MDMyOFow
EjEQMA4GA1UEAwwHbWl4Y2FzdDBZMBMGByqGSM49AgEGCCqGSM49AwEHA0IABPTm
fVztm3CwYauoK0RvX6HyiWM/lqPQL6HE/ts4DwA9C6wWKpCm7HFLrxPzolM6SqWn
LYn1SOAC8rljpUQphJEwCgYIKoZIzj0EAwIDSAAwRQIgGcNuZyBYFem8OAwoAETm
k8P9eKfHfTk7wf1+SCdmccsCIQDlGMPGX8wwtQ69MFzfbwQJUjLSxdP0fRzDWzlu
87ndIQ==
-----END CERTIFICATE-----
)";

}  // namespace mixcast::rtc

#pragma once

#include <string_view>

// What every native host shows a browser. All of it is public, and the same everywhere.
//
// A data channel only carries datagrams that would otherwise travel as bare UDP: links encrypt and
// authenticate inside it, and the origin signs the stream. So DTLS has nothing to prove, and a browser can
// reach a host knowing only its address, with no signalling. journal/data-channels.md has the alternatives.
namespace mixcast::rtc {

inline constexpr std::string_view kHostUser = "mixcast";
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
// Its SHA-256.
inline constexpr std::string_view kHostFingerprint =
    "20:AC:10:76:F2:9C:DE:55:F6:39:09:09:5E:88:B8:A6:6D:AE:45:E4:1D:64:A0:16:C6:DA:4A:1B:AC:4D:E4:2F";

}  // namespace mixcast::rtc

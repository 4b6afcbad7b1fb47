// How two ends of a connection prove to each other that they belong to one run.
//
//   dialler -> hello      hello <- acceptor      dialler -> proof      proof <- acceptor
//
// A proof is a keyed hash of its sender's side and of both hellos, each with a fresh nonce, so it is of no
// use on another connection or in the other direction. An acceptor proves nothing to an unproven peer.
// The keys that authenticate the link's messages are hashes of the same kind, which are never sent.
#pragma once

#include <array>
#include <optional>

#include "base/release.hpp"
#include "spikemux/tcp_transport.hpp"
#include "transport/authenticator.hpp"

namespace spikemux {

/// The size, `magic` and `version` stay in all versions, so that a mismatch can be named.
struct LinkHello {
  std::array<char, 8> magic = {'s', 'p', 'i', 'k', 'e', 'm', 'u', 'x'};
  ReleaseTag version = own_release_tag();
  Rank processes = 0;
  Rank from = 0;
  Rank to = 0;
  Digest run = 0;
  Digest generation = 0;
  std::uint32_t endpoints = 0;  ///< Their digest, if callers are verified.
  std::uint32_t process = 0;    ///< Random, and the same in all hellos of a transport.
  std::array<unsigned char, 16> nonce{};
};
static_assert(sizeof(LinkHello) == 64);

using Proof = std::array<unsigned char, 32>;
enum class Side : std::uint8_t { dialler, acceptor };
/// What a hash of the hellos is for. One hash tells nothing about that for another purpose.
enum class HashPurpose : std::uint8_t { membership, go_ahead, stream, datagram, displacement };
enum class Displacement { none, in_other_work, in_own_work };
enum class Mismatch { protocol, version, run, generation, rank, secret, address };

/// A connection's hellos, as one end sees them.
struct Hellos {
  Side side = Side::dialler;
  LinkHello ours = {};
  LinkHello theirs = {};

  Hellos as_seen_by_peer() const {
    return {side == Side::dialler ? Side::acceptor : Side::dialler, theirs, ours};
  }
};

struct LinkKeys {
  LinkKey sending;
  LinkKey receiving;
};

/// Ends a sentence about the peer.
std::string describe(Mismatch mismatch, const LinkHello& theirs);

class Credentials {
 public:
  explicit Credentials(const TcpOptions& options);

  LinkHello greet(Rank peer) const;
  /// `expected` is the rank that was dialled.
  std::optional<Mismatch> check(const LinkHello& theirs, std::optional<Rank> expected) const;
  Proof prove(HashPurpose purpose, const Hellos& hellos) const;
  bool verify(const Proof& proof, HashPurpose purpose, const Hellos& hellos) const;
  /// Tells a caller that another process has its place, and lets it see whether both do the same work.
  Proof displace(const Hellos& hellos) const;
  Displacement read_displacement(const Proof& word, const Hellos& hellos) const;
  LinkKeys keys(HashPurpose purpose, const Hellos& hellos) const;
  /// Signs a datagram. No handshake precedes one, so the signature shows who made it, but not when.
  Proof sign(Rank to, ByteView datagram) const;
  bool verify(const Proof& signature, ByteView datagram) const;

 private:
  Proof hash(Bytes transcript, HashPurpose purpose) const;

  LinkHello own_;
  Digest subject_;
  Digest instance_;
  std::array<unsigned char, 32> key_{};
};

}  // namespace spikemux

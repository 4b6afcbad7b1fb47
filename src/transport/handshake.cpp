#include "transport/handshake.hpp"

#include <sodium.h>

namespace spikemux {
namespace {

/// Where they begin in a word of displacement.
constexpr std::size_t subject_part = 8;
constexpr std::size_t instance_part = 20;

const unsigned char* chars(ByteView bytes) { return reinterpret_cast<const unsigned char*>(bytes.data()); }

std::uint32_t digest_of(const std::vector<Endpoint>& endpoints) {
  Digest digest = 0;
  for (const Endpoint& endpoint : endpoints)
    digest = checksum(text_bytes(endpoint.host), mix(digest + endpoint.port));
  return static_cast<std::uint32_t>(digest);
}

}  // namespace

std::string describe(Mismatch mismatch, const LinkHello& theirs) {
  switch (mismatch) {
    case Mismatch::protocol:
      return "it does not speak the spikemux protocol";
    case Mismatch::version:
      return describe_other_release(theirs.version);
    case Mismatch::run:
      return "it belongs to another run, or has another model, layout or version";
    case Mismatch::generation:
      return "it belongs to an earlier or later layout of this run";
    case Mismatch::rank:
      return "it disagrees about which rank is where; check that all have the same list of machines";
    case Mismatch::secret:
      return "it has another secret";
    case Mismatch::address:
      return "it does not answer at the address of its rank; check its list of machines and its place in it";
  }
  return "";
}

Credentials::Credentials(const TcpOptions& options)
    : own_{.processes = options.machines.processes(),
           .from = options.rank,
           .run = options.run,
           .generation = options.generation,
           .endpoints =
               options.calls_back != TcpOptions::CallsBack::nobody ? digest_of(options.endpoints) : 0},
      subject_(options.subject),
      instance_(options.instance) {
  static_assert(sizeof key_ == crypto_auth_KEYBYTES && sizeof(Proof) == crypto_auth_BYTES);
  if (sodium_init() < 0) throw Fault("cannot start libsodium");
  own_.process = randombytes_random();
  crypto_generichash(key_.data(), key_.size(), chars(options.secret), options.secret.size(), nullptr, 0);
}

LinkHello Credentials::greet(Rank peer) const {
  LinkHello hello = own_;
  hello.to = peer;
  randombytes_buf(hello.nonce.data(), hello.nonce.size());
  return hello;
}

std::optional<Mismatch> Credentials::check(const LinkHello& theirs, std::optional<Rank> expected) const {
  if (theirs.magic != own_.magic) return Mismatch::protocol;
  if (theirs.version != own_.version) return Mismatch::version;
  if (theirs.run != own_.run) return Mismatch::run;
  if (theirs.generation != own_.generation) return Mismatch::generation;
  if (theirs.processes != own_.processes) return Mismatch::run;
  const bool is_peer = theirs.from < own_.processes && theirs.from != own_.from;
  if (!is_peer || theirs.to != own_.from || theirs.from != expected.value_or(theirs.from)) {
    return Mismatch::rank;
  }
  return std::nullopt;
}

Proof Credentials::prove(HashPurpose purpose, const Hellos& hellos) const {
  Bytes transcript;
  ByteWriter writer(transcript);
  writer.put(hellos.ours);
  writer.put(hellos.theirs);
  writer.put(hellos.side);
  return hash(std::move(transcript), purpose);
}

// Its three parts rest on the secret, on the subject too, and on the instance as well.
Proof Credentials::displace(const Hellos& hellos) const {
  Proof word = prove(HashPurpose::displacement, hellos);
  for (const auto& [from, digest] : {std::pair(subject_part, subject_), {instance_part, instance_}}) {
    Bytes transcript;
    ByteWriter(transcript).put(word);
    ByteWriter(transcript).put(digest);
    const Proof rest = hash(std::move(transcript), HashPurpose::displacement);
    std::copy(rest.begin() + from, rest.end(), word.begin() + from);
  }
  return word;
}

Displacement Credentials::read_displacement(const Proof& word, const Hellos& hellos) const {
  const Proof own = displace(hellos.as_seen_by_peer());
  const auto agree_until = [&](std::size_t end) { return sodium_memcmp(word.data(), own.data(), end) == 0; };
  if (!agree_until(subject_part)) return Displacement::none;
  return agree_until(instance_ == 0 ? instance_part : word.size()) ? Displacement::in_own_work
                                                                   : Displacement::in_other_work;
}

Proof Credentials::sign(Rank to, ByteView datagram) const {
  Bytes transcript(datagram.begin(), datagram.end());
  ByteWriter writer(transcript);
  writer.put(to);
  writer.put(own_.processes);
  writer.put(own_.run);
  writer.put(own_.generation);
  writer.put(own_.version);
  return hash(std::move(transcript), HashPurpose::datagram);
}

bool Credentials::verify(const Proof& signature, ByteView datagram) const {
  return crypto_verify_32(signature.data(), sign(own_.from, datagram).data()) == 0;
}

Proof Credentials::hash(Bytes transcript, HashPurpose purpose) const {
  ByteWriter(transcript).put(purpose);
  Proof proof;
  crypto_auth(proof.data(), chars(transcript), transcript.size(), key_.data());
  return proof;
}

bool Credentials::verify(const Proof& proof, HashPurpose purpose, const Hellos& hellos) const {
  return crypto_verify_32(proof.data(), prove(purpose, hellos.as_seen_by_peer()).data()) == 0;
}

LinkKeys Credentials::keys(HashPurpose purpose, const Hellos& hellos) const {
  return {prove(purpose, hellos), prove(purpose, hellos.as_seen_by_peer())};
}

}  // namespace spikemux

// The stages that take one connection to a link.
#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "transport/connector.hpp"

namespace spikemux {
namespace {

using CallsBack = TcpOptions::CallsBack;

constexpr auto report_period = std::chrono::seconds(60);
constexpr auto call_back_takes = std::chrono::seconds(2);

/// A fresh socket has room for the whole handshake.
template <Plain T>
bool say(const PolledSocket& socket, const T& value, std::span<const int> descriptors = {}) {
  return send_with(socket.get(), bytes_of(value), descriptors) == sizeof value;
}

}  // namespace

bool Connector::advance(Attempt& attempt, TimePoint now) {
  if (attempt.stage == Stage::connecting) return on_connected(attempt, now);
  const bool is_proven = attempt.stage > Stage::proof;
  const std::size_t size = attempt.stage == Stage::hello ? sizeof(LinkHello) : sizeof(Proof);
  const auto missing = std::span(attempt.input).first(size).subspan(attempt.input_size);
  const BytesMoved read = is_proven ? receive_with(attempt.socket.get(), missing, attempt.memories)
                                    : receive_into(attempt.socket.get(), missing);
  if (!read) return false;
  attempt.input_size += *read;
  if (attempt.input_size < size) return true;
  attempt.input_size = 0;
  note_answer(attempt, now);
  if (!is_proven) return attempt.stage == Stage::hello ? on_hello(attempt, now) : on_proof(attempt, now);
  if (!has_proved(attempt, HashPurpose::go_ahead)) return false;
  return attempt.stage == Stage::offer ? on_offer(attempt) : on_commitment(attempt);
}

bool Connector::has_proved(const Attempt& attempt, HashPurpose purpose) const {
  return credentials_.verify(ByteReader(attempt.input).get<Proof>(), purpose, attempt.hellos);
}

/// Sends an offer or a commitment.
bool Connector::say_go_ahead(const Attempt& attempt, std::span<const int> descriptors) const {
  return say(attempt.socket, credentials_.prove(HashPurpose::go_ahead, attempt.hellos), descriptors);
}

bool Connector::on_connected(Attempt& attempt, TimePoint now) {
  attempt.hellos.ours = credentials_.greet(*attempt.dialled);
  const BytesMoved sent = send_with(attempt.socket.get(), bytes_of(attempt.hellos.ours), {});
  if (sent == 0) return true;  // a false alarm
  const bool was_refused = !sent && errno == ECONNREFUSED;
  const auto entry = dialling_.find(*attempt.dialled);
  if (entry != dialling_.end() && (sent || was_refused)) entry->second.was_refused = was_refused;
  if (sent != sizeof(LinkHello)) return false;
  attempt.socket.watch_for_room(false);
  attempt.stage = Stage::hello;
  note_answer(attempt, now);
  return true;
}

bool Connector::on_hello(Attempt& attempt, TimePoint now) {
  attempt.hellos.theirs = ByteReader(attempt.input).get<LinkHello>();
  attempt.stage = Stage::proof;
  const std::optional<Mismatch> mismatch = credentials_.check(attempt.hellos.theirs, attempt.dialled);
  if (!attempt.dialled && mismatch != Mismatch::protocol) {
    attempt.hellos.ours = credentials_.greet(attempt.peer());
    if (!say(attempt.socket, attempt.hellos.ours))
      return false;  // also after a mismatch, so the peer can name it
  }
  if (mismatch) return refuse(attempt, *mismatch, now);
  if (!attempt.dialled) return true;
  if (options_.calls_back != CallsBack::nobody) {
    identities_[attempt.peer()].found = attempt.hellos.theirs.process;
    identities_[attempt.peer()].found_at = now;
  }
  if (!owner_.needs_link(*attempt.dialled, attempt.started)) return false;
  if (!attempt.is_local && switch_to_local(*attempt.dialled, now)) return false;
  return say(attempt.socket, credentials_.prove(HashPurpose::membership, attempt.hellos));
}

bool Connector::on_proof(Attempt& attempt, TimePoint now) {
  const bool is_genuine = has_proved(attempt, HashPurpose::membership);
  if (is_genuine && !is_verified(attempt, now)) return call_back(attempt, now);
  const Displacement word =
      credentials_.read_displacement(ByteReader(attempt.input).get<Proof>(), attempt.hellos);
  if (attempt.dialled && word != Displacement::none) {
    if (std::ranges::count(options_.outsiders, *attempt.dialled) > 0) return false;
    if (word == Displacement::in_other_work) return refuse(attempt, Mismatch::rank, now);
    if (options_.on_displaced) options_.on_displaced();
    return false;
  }
  if (!attempt.dialled) {
    const Proof own = is_genuine ? credentials_.prove(HashPurpose::membership, attempt.hellos) : Proof{};
    if (!say(attempt.socket, own)) return false;
  }
  if (!is_genuine) return refuse(attempt, Mismatch::secret, now);
  if (options_.rank < attempt.peer()) {
    attempt.stage = Stage::offer;
    return true;
  }
  attempt.stage = Stage::commitment;
  const int flag = sleep_flag_.get();
  return say_go_ahead(attempt, {&flag, attempt.is_local ? 1U : 0U});
}

bool Connector::is_verified(const Attempt& attempt, TimePoint now) const {
  const LinkHello& theirs = attempt.hellos.theirs;
  const bool has_same_list = theirs.endpoints == attempt.hellos.ours.endpoints;
  if (attempt.dialled || options_.calls_back < (has_same_list ? CallsBack::all : CallsBack::other_lists))
    return true;
  const auto known = identities_.find(attempt.peer());
  if (known == identities_.end()) return false;
  const Identity& identity = known->second;
  const bool nobody_answers = identity.caller == theirs.process && identity.found_at < identity.first_call &&
                              now - identity.first_call > call_back_takes / 2;
  return identity.found == theirs.process || (has_same_list && nobody_answers);
}

bool Connector::call_back(const Attempt& attempt, TimePoint now) {
  Identity& identity = identities_[attempt.peer()];
  const std::uint32_t caller = attempt.hellos.theirs.process;
  if (std::exchange(identity.caller, caller) != caller) identity.first_call = now;
  // Another process has answered at the address, but the caller may have been given its name since.
  if (identity.found) resolver_.refresh(options_.endpoints[attempt.peer()], now);
  want(attempt.peer(), Duration::zero());
  if (now - identity.first_call < call_back_takes) return false;
  if (identity.found_at > identity.first_call && !owner_.needs_link(attempt.peer(), now))
    say(attempt.socket, credentials_.displace(attempt.hellos));
  return refuse(attempt, Mismatch::address, now);
}

bool Connector::on_offer(Attempt& attempt) {
  if (owner_.has_link_newer_than(attempt.peer(), attempt.started)) return false;  // both dialled at once
  if (attempt.is_local) {
    const Descriptor rings = create_shared_memory(SharedLink::bytes_for(owner_.next_ring_capacity()));
    const std::array to_send{sleep_flag_.get(), rings.get()};
    if (attempt.memories.size() == 1) hand_over_shared(attempt, rings, to_send);
  } else if (say_go_ahead(attempt)) {
    hand_over_tcp(attempt);
  }
  return false;
}

bool Connector::on_commitment(Attempt& attempt) {
  if (!attempt.is_local) {
    hand_over_tcp(attempt);
  } else if (attempt.memories.size() == 2) {
    hand_over_shared(attempt, attempt.memories[1], {});
  }
  return false;
}

void Connector::hand_over_tcp(Attempt& attempt) {
  dialling_.erase(attempt.peer());
  const LinkKeys keys = credentials_.keys(HashPurpose::stream, attempt.hellos);
  owner_.adopt(std::make_unique<TcpLink>(attempt.peer(), std::move(attempt.socket), keys));
}

void Connector::hand_over_shared(Attempt& attempt, const Descriptor& rings, std::span<const int> to_send) {
  SleepFlag peer_asleep(attempt.memories[0]);
  Mapping mapping(rings);
  if (!peer_asleep.is_valid() || !SharedLink::can_use(mapping)) return;
  if (!to_send.empty() && !say_go_ahead(attempt, to_send)) return;
  dialling_.erase(attempt.peer());
  owner_.adopt(std::make_unique<SharedLink>(options_.rank, attempt.peer(), std::move(attempt.socket),
                                            std::move(mapping), std::move(peer_asleep)));
}

bool Connector::is_report_due(TimePoint& next_report, TimePoint now) const {
  if (!options_.on_refusal || now < next_report) return false;
  next_report = now + report_period;
  return true;
}

void Connector::report_damage(Rank peer, TimePoint now) {
  if (!is_report_due(next_damage_report_, now)) return;
  options_.on_refusal(
      fmt::format("rank {} closed its link to rank {} and calls again: a message was changed on its way",
                  options_.rank, peer));
}

bool Connector::refuse(const Attempt& attempt, Mismatch mismatch, TimePoint now) {
  if (mismatch == Mismatch::generation || !is_report_due(next_report_[mismatch], now)) return false;
  if (attempt.dialled) {
    const Endpoint& endpoint = options_.endpoints[*attempt.dialled];
    options_.on_refusal(fmt::format("rank {} cannot use the process at {}:{} as rank {}: {}", options_.rank,
                                    endpoint.host, endpoint.port, *attempt.dialled,
                                    describe(mismatch, attempt.hellos.theirs)));
  } else {
    options_.on_refusal(fmt::format("rank {} turned away a process on {}: {}", options_.rank,
                                    remote_name(attempt.socket.get()),
                                    describe(mismatch, attempt.hellos.theirs)));
  }
  return false;
}

}  // namespace spikemux

// When to dial, whom to accept, and when to give an attempt up.
#include "transport/connector.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace spikemux {
namespace {

using namespace std::chrono_literals;

constexpr Duration first_backoff = 2ms;
constexpr Duration max_backoff = 250ms;
constexpr Duration unanswered_retry = 500ms;
/// A process repeats one dial in this time, shared among all its peers.
constexpr Duration time_for_a_dial = 50ms;
constexpr Duration slowest_retry = 2s;
/// For each step of a handshake. It is longer in a slow one, and doubles with every one that has stalled.
constexpr Duration first_patience = 1500ms;
constexpr Duration most_patience = 6s;
constexpr Duration attempt_limit = 20s;
constexpr unsigned max_local_failures = 3;
constexpr std::size_t spare_incoming = 64;  // beyond one for each rank

bool is_out_of_descriptors() { return errno == EMFILE || errno == ENFILE; }

[[noreturn]] void fail_for_descriptors() {
  throw Fault("cannot open another connection: " + errno_text() + "; raise the limit with ulimit -n");
}

}  // namespace

Connector::Connector(const TcpOptions& options, Descriptor given_listener, const Descriptor& sleep_flag,
                     Poller& poller, LinkOwner& owner)
    : options_(options), sleep_flag_(sleep_flag), poller_(poller), owner_(owner), credentials_(options) {
  // For each peer a link, two attempts of ours and one of its own; the attempts that overlap; and the rest of
  // the program's files.
  allow_descriptors(4 * std::size_t{options.machines.processes()} + unanswered_retry / time_for_a_dial + 512);
  if (given_listener) take_over_listener(given_listener.get());
  Descriptor tcp = given_listener ? std::move(given_listener) : listen_at(options.endpoints[options.rank]);
  listeners_.emplace_back(poller, std::move(tcp), Token{Token::Kind::listener, 0});
  if (Descriptor local = sleep_flag ? listen_at(local_address(options.rank)) : Descriptor()) {
    listeners_.emplace_back(poller, std::move(local), Token{Token::Kind::listener, 1});
  }
}

Address Connector::local_address(Rank rank) const {
  const Endpoint& endpoint = options_.endpoints[rank];
  const Digest name = checksum(text_bytes(endpoint.host), options_.run + mix(options_.generation));
  return Address::abstract(fmt::format("spikemux-{:016x}-{}-{}", name, endpoint.port, rank));
}

void Connector::want(Rank peer, Duration delay) {
  const TimePoint now = std::chrono::steady_clock::now();
  const auto [entry, is_new] =
      dialling_.try_emplace(peer, Dialling{now + delay, first_backoff, first_patience});
  if (!is_new) return;
  if (delay == Duration::zero()) dial(peer, entry->second, now);
  poller_.remind_at(entry->second.next);
}

void Connector::give_up(Rank peer) {
  dialling_.erase(peer);
  std::erase_if(attempts_, [&](const auto& entry) {
    return entry.second.dialled == peer && entry.second.stage <= Stage::hello;
  });
}

void Connector::handle(Token token, TimePoint now) {
  if (token.kind == Token::Kind::listener) return accept_all(token.id, now);
  const auto entry = attempts_.find(token.id);
  if (entry != attempts_.end() && !advance(entry->second, now)) end(token.id, now);
}

void Connector::on_timer(TimePoint now) {
  while (!attempts_.empty() && attempts_.begin()->second.started + attempt_limit <= now) {
    end(attempts_.begin()->first, now);
  }
  std::erase_if(dialling_, [&](const auto& entry) { return !owner_.needs_link(entry.first, now); });
  for (auto& [peer, dialling] : dialling_) {
    if (dialling.next <= now) dial(peer, dialling, now);
    poller_.remind_at(dialling.next);
  }
  if (!attempts_.empty()) poller_.remind_at(attempts_.begin()->second.started + attempt_limit);
}

// The peer has about as many other peers as this process. So its link gets no more dials from all of them
// than this one's sends, whether it is cut or only full.
Duration Connector::share_of_dials() const {
  const auto peers = static_cast<Duration::rep>(std::max(owner_.tcp_link_count(), dialling_.size()));
  return std::min(time_for_a_dial * peers, slowest_retry);
}

// A cut link that comes back only between two dials would go unnoticed, and its two cuts count as one.
Duration Connector::pause_after_dial(Rank peer) const {
  const std::optional<Duration> round_trip = owner_.round_trip(peer);
  return std::clamp(round_trip ? 4 * *round_trip : unanswered_retry, share_of_dials(), slowest_retry);
}

bool Connector::was_refused_by(Rank peer) const {
  const auto entry = dialling_.find(peer);
  return entry != dialling_.end() && entry->second.was_refused;
}

void Connector::accept_all(std::uint32_t listener, TimePoint now) {
  const auto end_oldest_incoming = [&] {
    const auto is_incoming = [](const auto& entry) { return !entry.second.dialled; };
    end(std::find_if(attempts_.begin(), attempts_.end(), is_incoming)->first, now);
  };
  // Accepts fewer at once than may be open, so that a flood cannot push a peer out before its hello has been
  // read.
  for (std::size_t accepted = 0; accepted < spare_incoming / 4; ++accepted) {
    if (Descriptor socket = accept_from(listeners_[listener].get())) {
      if (incoming_ == options_.machines.processes() + spare_incoming) end_oldest_incoming();
      begin(std::move(socket), listener == 1, std::nullopt, now);
    } else if (!is_out_of_descriptors()) {
      return;
    } else {
      incoming_ > 0 ? end_oldest_incoming() : fail_for_descriptors();
    }
  }
}

Connector::AttemptId Connector::begin(Descriptor socket, bool is_local, std::optional<Rank> dialled,
                                      TimePoint now) {
  if (!is_local) send_without_delay(socket.get());
  const AttemptId id = ++last_id_;
  PolledSocket polled(poller_, std::move(socket), {Token::Kind::attempt, id});
  polled.watch_for_room(dialled.has_value());  // which is how a connection shows
  const Stage stage = dialled ? Stage::connecting : Stage::hello;
  const Side side = dialled ? Side::dialler : Side::acceptor;
  attempts_.emplace(id, Attempt{std::move(polled), is_local, dialled, now, stage, {side}});
  if (!dialled) ++incoming_;
  poller_.remind_at(now + attempt_limit);
  return id;
}

void Connector::end(AttemptId id, TimePoint now) {
  const auto node = attempts_.extract(id);
  const Attempt& attempt = node.mapped();
  if (!attempt.dialled) {
    --incoming_;
    return;
  }
  const auto entry = dialling_.find(*attempt.dialled);
  if (entry == dialling_.end()) return;
  Dialling& dialling = entry->second;
  std::vector<AttemptId>& renewed = dialling.renewed_attempts;
  if (dialling.first_attempt == id) dialling.first_attempt = renewed.empty() ? 0 : renewed.back();
  std::erase_if(renewed, [&](AttemptId each) { return each == id || each == dialling.first_attempt; });
  // A peer that is only slow to answer is no reason to do without shared memory.
  if (attempt.is_local && now < attempt.started + attempt_limit) ++dialling.local_failures;
  if (attempt.stage > Stage::connecting) dialling.is_answered = false;
  if (dialling.is_answered) return;
  // A refusal that was slow to come shows a queue.
  const Duration took = attempt.is_local ? 0s : std::min(now - attempt.started, share_of_dials());
  dialling.backoff = std::max(dialling.backoff, 4 * took);
  back_off(dialling, now);
}

void Connector::note_answer(const Attempt& attempt, TimePoint now) {
  const auto entry = attempt.dialled ? dialling_.find(*attempt.dialled) : dialling_.end();
  if (entry == dialling_.end()) return;
  Dialling& dialling = entry->second;
  dialling.is_answered = true;
  dialling.next = now + std::clamp<Duration>(8 * (now - attempt.started), dialling.patience, most_patience);
  // Or each would replace the link in turn.
  std::erase_if(dialling.renewed_attempts, [&](AttemptId id) {
    return attempts_.at(id).stage == Stage::connecting && attempts_.erase(id) > 0;
  });
}

void Connector::back_off(Dialling& dialling, TimePoint now) {
  dialling.next = now + std::min(dialling.backoff, slowest_retry);
  dialling.backoff = std::min(2 * dialling.backoff, std::max(max_backoff, share_of_dials()));
  poller_.remind_at(dialling.next);
}

void Connector::dial(Rank peer, Dialling& dialling, TimePoint now) {
  std::vector<AttemptId>& renewed = dialling.renewed_attempts;
  for (const AttemptId id : std::vector(renewed)) {
    const Attempt& attempt = attempts_.at(id);
    if (attempt.started + (attempt.stage == Stage::connecting ? unanswered_retry : most_patience) <= now)
      end(id, now);
  }
  if (std::exchange(dialling.is_answered, false))
    dialling.patience = std::min(2 * dialling.patience, most_patience);
  dialling.next = now + pause_after_dial(peer);
  if (dialling.first_attempt != 0 && attempts_.at(dialling.first_attempt).is_local)
    return;  // a local connection cannot be cut

  Descriptor socket = dial_locally(peer, dialling);
  const bool is_local = static_cast<bool>(socket);
  if (!is_local) {
    const std::optional<Address> address = resolver_.find(options_.endpoints[peer], dialling.tcp_dials, now);
    if (!address) return back_off(dialling, now);
    ++dialling.tcp_dials;
    socket = start_connecting(*address);
    if (!socket && errno == ECONNREFUSED) dialling.was_refused = true;
    if (!socket && is_out_of_descriptors() && incoming_ == 0) fail_for_descriptors();
    if (!socket) return back_off(dialling, now);
  }
  (dialling.first_attempt == 0 ? dialling.first_attempt : renewed.emplace_back()) =
      begin(std::move(socket), is_local, peer, now);
}

Descriptor Connector::dial_locally(Rank peer, const Dialling& dialling) const {
  const bool is_near = options_.machines.of(peer) == options_.machines.of(options_.rank);
  if (!sleep_flag_ || !is_near || dialling.local_failures >= max_local_failures) return {};
  return start_connecting(local_address(peer));
}

// A peer's port may take connections before the peer itself has started, so its answer is the time to see
// whether it can share memory after all.
bool Connector::switch_to_local(Rank peer, TimePoint now) {
  const auto entry = dialling_.find(peer);
  if (entry == dialling_.end()) return false;
  Dialling& dialling = entry->second;
  Descriptor socket = dial_locally(peer, dialling);
  if (!socket) return false;
  dialling.first_attempt = begin(std::move(socket), true, peer, now);
  dialling.renewed_attempts.clear();
  return true;
}

}  // namespace spikemux

#include "launch/start/gossip.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <set>

#include "launch/folder/model_copy.hpp"
#include "launch/status/console.hpp"

namespace spikemux::launch {
namespace {

enum Kind : std::uint8_t { view_message, question_message, piece_message };
constexpr std::size_t piece_bytes = 1 << 20;

void put_manifest(ByteWriter& writer, const std::optional<Manifest>& manifest) {
  writer.array(manifest ? to_text(*manifest) : std::string());
}

std::optional<Manifest> get_manifest(ByteReader& reader) {
  const std::string text = reader.text();
  return text.empty() ? std::optional<Manifest>() : manifest_from(text);
}

std::optional<Manifest> without_files(std::optional<Manifest> manifest) {
  if (manifest) manifest->files.clear();
  return manifest;
}

/// A run that has started comes before one that has not, then the later revision, then the lower member.
auto precedence(const Manifest& manifest, Rank origin) {
  return std::tuple(manifest.run != 0, manifest.revision, max_processes - origin);
}

}  // namespace

std::vector<Rank> neighbours_of(Rank member, Rank members) {
  std::set<Rank> neighbours;
  for (Rank distance = 1; 2 * distance <= members; distance *= 4) {
    neighbours.insert({(member + distance) % members, (member + members - distance) % members});
  }
  return {neighbours.begin(), neighbours.end()};
}

Gossip::Gossip(Transport& transport, Path folder, std::optional<Manifest> held, Duration pace)
    : transport_(transport),
      folder_(std::move(folder)),
      neighbours_(neighbours_of(transport.rank(), transport.machines().processes())),
      pace_(pace) {
  view_.heard.resize((transport.machines().processes() + 7) / 8);
  view_.heard[transport.rank() / 8] = 1U << transport.rank() % 8;
  view_.newest = without_files(held);
  view_.origin = transport.rank();
  view_.held = std::move(held);
  view_.launchers.resize(transport.machines().processes());
  known_since_.assign(view_.launchers.size(), began_);
}

void Gossip::outnumber_predecessors(Epoch newest_on_disk) {
  view_.newest_epoch = std::max(view_.newest_epoch, newest_on_disk);
  std::uint64_t& highest = view_.launchers[transport_.rank()];
  if (has_successor_) highest = number_;  // and the ranks will be turned away
  if (has_successor_ || (number_ == highest && number_ > view_.newest_epoch)) return;
  const std::uint64_t now = Duration(std::chrono::system_clock::now().time_since_epoch()).count();
  number_ = highest = std::max({now, highest + 1, view_.newest_epoch + 1});
  changed_ = true;
}

bool Gossip::turn(Duration limit) {
  tell_neighbours_if_changed();
  transport_.wait(limit, false);
  transport_.poll(*this);
  const bool news = changed_ || has_grown_ || piece_;
  tell_neighbours_if_changed();
  return news;
}

std::vector<Rank> Gossip::unheard() const {
  std::vector<Rank> members;
  for (Rank member = 0; member < transport_.machines().processes(); ++member) {
    if ((view_.heard[member / 8] >> member % 8 & 1) == 0) members.push_back(member);
  }
  return members;
}

std::vector<Rank> Gossip::unready_neighbours() const {
  std::vector<Rank> members = neighbours_;
  std::erase_if(members, [&](Rank member) {
    const auto theirs = their_views_.find(member);
    return theirs != their_views_.end() && theirs->second.settled && theirs->second.held;
  });
  return members;
}

void Gossip::settle(Manifest manifest) {
  view_.newest = without_files(std::move(manifest));
  view_.origin = transport_.rank();
  view_.settled = changed_ = true;
}

void Gossip::hold(Manifest manifest) {
  view_.held = std::move(manifest);
  changed_ = true;
}

void Gossip::request_stop() { view_.stop = changed_ = true; }

void Gossip::object(std::string reason) {
  view_.objection = std::move(reason);
  changed_ = true;
}

std::map<Rank, std::vector<StoredFile>> Gossip::sources() const {
  std::map<Rank, std::vector<StoredFile>> sources;
  for (const auto& [member, theirs] : their_views_) {
    if (theirs.held && view_.newest && theirs.held->model == view_.newest->model) {
      sources[member] = theirs.held->files;
    }
  }
  return sources;
}

void Gossip::ask_for_piece(Rank source, const std::string& name, std::uint64_t offset) {
  question_.clear();
  ByteWriter writer(question_);
  writer.array(name);
  writer.put(offset);
  writer.put(source);  // a late answer of another source is then not taken for this one's
  piece_.reset();
  send(source, question_message, question_);
}

void Gossip::on_message(Rank from, ByteView message) try {
  ByteReader reader(message);
  const auto kind = reader.get<std::uint8_t>();
  if (kind == view_message) hear(from, reader);
  if (kind == question_message) give_piece(from, reader.rest());
  if (kind == piece_message && std::ranges::equal(reader.raw(question_.size()), question_)) {
    piece_.emplace(reader.rest().begin(), reader.rest().end());
  }
} catch (const Error&) {
  return;  // Whoever waits for an answer turns to another neighbour.
}

void Gossip::tell(Rank peer) {
  Bytes message;
  ByteWriter writer(message);
  writer.array(view_.heard);
  put_manifest(writer, view_.newest);
  writer.put(view_.origin);
  writer.varint(view_.settled ? 1 : 0);
  writer.varint(view_.stop ? 1 : 0);
  put_manifest(writer, view_.held);
  writer.array(view_.objection);
  writer.array(view_.launchers);
  writer.put(view_.newest_epoch);
  writer.put(Duration(std::chrono::steady_clock::now() - known_since_[peer]));
  send(peer, view_message, message);
}

bool Gossip::is_time_to_tell(Rank heard) const {
  const Rank members = transport_.machines().processes();
  return heard >= 2 * heard_when_told_ || 2 * (members - heard) <= members - heard_when_told_ ||
         std::chrono::steady_clock::now() - told_at_ >= pace_;
}

void Gossip::tell_neighbours_if_changed() {
  owes_growth_ |= std::exchange(has_grown_, false);
  Rank heard = 0;
  for (const std::uint8_t bits : view_.heard) heard += std::popcount(bits);
  if (!changed_ && !(owes_growth_ && is_time_to_tell(heard))) return;
  changed_ = owes_growth_ = false;
  told_at_ = std::chrono::steady_clock::now();
  heard_when_told_ = heard;
  for (const Rank neighbour : neighbours_) tell(neighbour);
}

void Gossip::hear(Rank from, ByteReader message) {
  View theirs{message.array<std::uint8_t>(),
              get_manifest(message),
              message.get<Rank>(),
              message.varint() != 0,
              message.varint() != 0,
              get_manifest(message),
              message.text(),
              message.array<std::uint64_t>(),
              message.get<Epoch>(),
              message.get<Duration>()};
  if (theirs.launchers.size() != view_.launchers.size()) return;
  if (theirs.heard.size() != view_.heard.size() || theirs.origin >= transport_.machines().processes()) return;
  if (theirs.objection.empty()) {
    merge(theirs);
  } else if (theirs.objection != their_views_[from].objection) {
    const Machines& machines = transport_.machines();
    say(fmt::format("{} will not take part, and says: {}", machines.name(machines.of(from)),
                    theirs.objection));
  }
  their_views_[from] = std::move(theirs);
}

void Gossip::merge(const View& theirs) {
  const TimePoint now = std::chrono::steady_clock::now();
  // A predecessor was known before this member began. One that slept through its replacement is older.
  has_successor_ |= theirs.settled && theirs.launchers[transport_.rank()] > number_ &&
                    theirs.knows_receiver_for < now - began_;
  for (std::size_t i = 0; i < view_.launchers.size(); ++i) {
    if (theirs.launchers[i] > view_.launchers[i]) known_since_[i] = now;
    view_.launchers[i] = std::max(view_.launchers[i], theirs.launchers[i]);
  }
  view_.newest_epoch = std::max(view_.newest_epoch, theirs.newest_epoch);
  if (view_.settled) return;
  for (std::size_t i = 0; i < view_.heard.size(); ++i) {
    has_grown_ |= (theirs.heard[i] & ~view_.heard[i]) != 0;
    view_.heard[i] |= theirs.heard[i];
  }
  if (theirs.stop && !view_.stop) request_stop();
  if (!theirs.newest) return;
  if (theirs.settled || !view_.newest ||
      precedence(*theirs.newest, theirs.origin) > precedence(*view_.newest, view_.origin)) {
    view_.newest = theirs.newest;
    view_.origin = theirs.origin;
    view_.settled = theirs.settled;
    (theirs.settled ? changed_ : has_grown_) = true;
  }
}

void Gossip::give_piece(Rank to, ByteView question) {
  ByteReader reader(question);
  const std::string name = reader.text();
  const auto is_asked = [&](const StoredFile& file) { return file.name == name; };
  if (!view_.held || std::none_of(view_.held->files.begin(), view_.held->files.end(), is_asked)) return;
  const auto file = make_system_disk()->open(model_folder(folder_) / name);
  Bytes piece(piece_bytes);
  piece.resize(file ? file->read(reader.get<std::uint64_t>(), piece) : 0);
  send(to, piece_message, question, piece);
}

void Gossip::send(Rank to, std::uint8_t kind, ByteView head, ByteView tail) {
  transport_.send(to, std::array{bytes_of(kind), head, tail});
}

}  // namespace spikemux::launch

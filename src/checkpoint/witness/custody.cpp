#include "checkpoint/witness/custody.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <iterator>
#include <tuple>

#include "checkpoint/epoch/collectives.hpp"
#include "checkpoint/witness/folder_calls.hpp"

namespace spikemux::checkpoint {
namespace {

std::string normal_address(const std::string& address) {
  if (address.empty() || !is_folder_address(address)) return address;
  const Path path = std::filesystem::absolute(address).lexically_normal();
  return (path.has_filename() ? path : path.parent_path()).string();
}

/// For a place that the run can do without.
constexpr Duration longest_side_call = std::chrono::seconds(10);

[[noreturn]] void refuse_blind_start(const std::string& why) {
  throw InputError(fmt::format(
      "cannot tell whether the run has gone further on other disks: {}; mend that, or if it has not, "
      "add --new-witness",
      why));
}

}  // namespace

void Custody::inquire(const Inquiry& inquiry) {
  is_start_ = inquiry.is_start;
  Patience patience = this->patience(
      inquiry.is_start && inquiry.stored
          ? "; if the run's witness is lost for good, give another as --witness, with --new-witness"
          : "");
  offers_run_folder_ = inquiry.offers_run_folder;
  const std::string given = normal_address(options_.witness.address);
  if (first_key_ == 0) first_key_ = options_.witness.key;
  if (first_key_ == 0) first_key_ = options_.id != 0 ? options_.id : new_key();
  const WitnessName by_key{"", first_key_};
  const std::optional<WitnessRecord> pointer = find_pointer(given, inquiry, patience);
  WitnessName name = pointer ? pointer->moved_to.value() : inquiry.stored.value_or(by_key);
  found_ = trace(name, given, inquiry, patience);
  // A pointer names only the last run of its path, which must not hide this command's own.
  if (pointer && pointer->claim != options_.id) {
    WitnessName own_name = by_key;
    Source own = trace(own_name, given, inquiry, patience);
    const auto progress = [](const Source& source) -> std::uint64_t {
      return source.seen.speaks() ? source.seen.record->saved.step : 0;
    };
    const bool is_further = record() != nullptr ? progress(own) >= progress(found_) : progress(own) > 0;
    if (own.seen.speaks() && own.line != found_.line && is_further) {
      name = own_name;
      found_ = std::move(own);
    }
  }
  key_ = name.key;

  is_displaced_ = record() != nullptr && !name.address.empty() && found_.line->name() != name;
  lost_.clear();
  if (record() == nullptr && !inquiry.accepts_new_witness)
    lost_ = found_.line != nullptr ? found_.line->name().address : name.address;
  target_ = record() != nullptr ? found_ : Source();
  if (given.empty() || (record() != nullptr && found_.line->name().address == given)) return;
  // A record moves under a key that nobody knows yet. So it replaces nothing, and counts only from the moment
  // at which the old one points to it.
  if (record() != nullptr) key_ = new_key();
  choose(given);
}

/// Follows the record's moves, and leaves its last name in `name`.
Custody::Source Custody::trace(WitnessName& name, const std::string& given, const Inquiry& inquiry,
                               Patience& patience) {
  for (int moves = 0; moves <= most_moves; ++moves) {
    Source source = search(name, given, inquiry, patience);
    if (!source.seen.record || source.seen.speaks()) return source;
    name = source.seen.record->moved_to.value();
  }
  throw InputError(fmt::format("the records in {} lead in a circle", name.address));
}

/// A pointer for this run that is newer than what its disks name.
std::optional<WitnessRecord> Custody::find_pointer(const std::string& given, const Inquiry& inquiry,
                                                   Patience& patience) {
  if (options_.witness.pointer_key == 0 || (inquiry.stored && !inquiry.is_start)) return {};
  std::vector<std::string> places = candidates();
  if (!given.empty() && std::ranges::count(places, given) == 0) places.insert(places.begin(), given);
  const bool takes_any_run =
      inquiry.is_start && options_.witness.key != 0 && !inquiry.has_marks && !inquiry.stored;
  std::optional<WitnessRecord> newest;
  const auto rank = [&](const WitnessRecord& pointer) {
    return std::pair(pointer.claim == options_.id, pointer.epoch);
  };
  for (const std::string& place : places) {
    bool is_damaged = false;
    bool is_intact = false;
    for (const std::uint64_t key : keys_of_pointer(options_.witness.pointer_key)) {
      const WitnessName name{pointers_in(place), key};
      // The given witness is waited for, and only where it counts.
      const Testimony seen = place == given && inquiry.must_see_all() ? line_to(name).read(patience)
                                                                      : look(name, inquiry, patience).seen;
      if (seen.version) (seen.record ? is_intact : is_damaged) = true;
      if (!seen.record || !seen.record->moved_to) continue;
      const bool is_news =
          seen.record->claim == options_.id ? seen.record->epoch > inquiry.stored_in : takes_any_run;
      if (is_news && (!newest || rank(*seen.record) > rank(*newest))) newest = seen.record;
    }
    if (is_damaged && !is_intact && inquiry.must_see_all())
      refuse_blind_start(fmt::format("a pointer to a witness in {} is damaged", pointers_in(place)));
  }
  return newest;
}

/// At a place that the run may never have used.
Custody::Source Custody::look(const WitnessName& name, const Inquiry& inquiry, Patience& patience) {
  const bool is_strict = inquiry.must_see_all();
  WitnessLine& line = line_to(name);
  const std::optional<Testimony> seen = line.look(patience, is_strict ? Duration::max() : longest_side_call);
  if (!seen && is_strict) refuse_blind_start(patience.cause());
  if (seen && seen->version) return {&line, *seen};
  if (seen && &line != found_.line && &line != target_.line) lines_.erase({name.address, name.key});
  return {};
}

void Custody::leave_pointers(Epoch epoch) {
  const WitnessName own = name().value();
  // A record in the run's folder is removed with the run.
  if (options_.witness.pointer_key == 0 || own.address == normal_address(options_.folder)) return;
  Patience patience = this->patience();
  const auto point = [&](const std::string& place, Duration limit) {
    return std::ranges::all_of(keys_of_pointer(options_.witness.pointer_key), [&](std::uint64_t key) {
      const WitnessRecord pointer{.key = key, .claim = options_.id, .epoch = epoch, .moved_to = own};
      return line_to({pointers_in(place), key}).point(patience, pointer, limit);
    });
  };
  while (!point(own.address, Duration::max())) continue;
  for (const Path& folder : options_.witness.pointer_places) {
    const std::string place = normal_address(folder);
    // A home folder may be read-only on the machines that compute.
    if (place != own.address) point(place, longest_side_call);
  }
}

/// The place with the latest record of that key, or else with a damaged one. The user may have given its
/// folder another name. And if nothing names a witness, a crash may have come before the pointer, or release
/// 0.10.0 may have left none.
Custody::Source Custody::search(const WitnessName& name, const std::string& given, const Inquiry& inquiry,
                                Patience& patience) {
  std::vector<std::string> places = {name.address, given};
  if (given.empty() && (name.address.empty() || inquiry.accepts_new_witness))
    std::ranges::copy(candidates(), std::back_inserter(places));
  if (given == name.address) places.front().clear();
  std::erase(places, "");
  const auto rank = [](const Source& source) {
    const WitnessRecord record = source.seen.record.value_or(WitnessRecord());
    return std::tuple(source.seen.version.has_value(), record.epoch, record.saved.order());
  };
  Source latest;
  for (const std::string& place : places) {
    const bool is_named = place == name.address && !inquiry.accepts_new_witness;
    const bool must_exist = is_named && !inquiry.is_start && (given.empty() || given == place);
    Source source;
    if (is_named || place == given) {
      source.line = &line_to({place, name.key});
      source.seen = source.line->read(patience, must_exist);
    } else {
      source = look({place, name.key}, inquiry, patience);
    }
    if (rank(source) > rank(latest)) latest = std::move(source);
  }
  return latest;
}

bool Custody::has_changed() {
  Patience patience = this->patience();
  return found_.line->read(patience, true).version != found_.seen.version;
}

std::optional<WitnessName> Custody::name() const {
  return target_.line != nullptr ? std::optional(target_.line->name()) : std::nullopt;
}

void Custody::choose(const std::string& address) {
  Patience patience = this->patience();
  WitnessLine& line = line_to({address, key_});
  target_ = {&line, line.read(patience)};
}

std::vector<std::string> Custody::candidates() const {
  std::vector<std::string> folders;
  std::vector<Path> offered = options_.witness.candidates;
  if (offers_run_folder_) offered.push_back(options_.folder);
  for (const Path& candidate : offered) {
    const std::string folder = normal_address(candidate.string());
    if (!folder.empty() && std::ranges::count(folders, folder) == 0) folders.push_back(folder);
  }
  return folders;
}

bool Custody::claim(WitnessRecord own, std::vector<std::uint64_t> claims, const Judge& judge) {
  claims.push_back(own.claim);
  if (record() == nullptr || found_.line == target_.line) return take(target_, own, claims, judge);
  const NamedSave copied = own.saved = record()->saved;
  if (!take(target_, own, claims, judge)) return false;
  own.moved_to = name();
  if (!take(found_, own, claims, [&](const NamedSave& saved) { return saved.order() == copied.order(); }))
    return false;
  // The user may have copied the old record to the new place, where old disks would find it.
  Patience patience = this->patience();
  WitnessLine& copy = line_to({target_.line->name().address, own.key});
  for (Testimony seen; (seen = copy.read(patience)).speaks();) copy.claim(patience, seen.version, own);
  return true;
}

/// A swap fails if a renewal or a late save has come between, so each attempt judges the record anew.
bool Custody::take(Source& source, WitnessRecord& own, std::span<const std::uint64_t> claims,
                   const Judge& judge) {
  own.key = source.line->name().key;
  for (Patience patience = this->patience();;) {
    if (const std::optional<WitnessRecord>& found = source.seen.record) {
      if (std::ranges::count(claims, found->claim) == 0 || !judge(found->saved)) return false;
      if (found->moved_to && found->moved_to != own.moved_to) return false;
      own.saved = found->saved;
    }
    if (source.line->claim(patience, source.seen.version, own)) return true;
    const std::optional<std::string> before = source.seen.version;
    source.seen = source.line->read(patience, before.has_value());
    if (source.seen.version != before && !source.seen.record) return false;  // Nothing tells who wrote that.
  }
}

bool Custody::name_save(Epoch epoch, Step step, std::optional<Digest> history, bool has_ended) {
  Patience patience(communicator_, checkpoint_channel, observer_, /*is_start=*/false);
  return target_.line->name_save(patience, epoch, step, history, has_ended);
}

WitnessLine& Custody::line_to(const WitnessName& name) {
  if (const auto found = lines_.find({name.address, name.key}); found != lines_.end()) return found->second;
  return lines_
      .try_emplace({name.address, name.key}, communicator_.scheduler(), name,
                   open_named(options_.witness, name))
      .first->second;
}

std::string pointers_in(const std::string& place) {
  return fmt::format("{}{}{}{}", place, place.ends_with('/') ? "" : "/", pointer_folder_prefix, geteuid());
}

std::unique_ptr<Witness> open_named(const WitnessOptions& options, const WitnessName& name) {
  if (options.open) return options.open(name.address, name.key);
  if (!is_folder_address(name.address))
    throw InputError(fmt::format("this program cannot reach the witness {}", name.address));
  return open_folder_witness(name.address, name.key);
}

}  // namespace spikemux::checkpoint

#include "checkpoint/recovery/part_survey.hpp"

#include <algorithm>
#include <array>
#include <map>

#include "checkpoint/epoch/collectives.hpp"
#include "checkpoint/epoch/one_model.hpp"
#include "checkpoint/epoch/side_by_side.hpp"
#include "checkpoint/files/part.hpp"
#include "checkpoint/recovery/holdings.hpp"

namespace spikemux::checkpoint {
namespace {

/// States are surveyed together, since each survey takes several collectives.
struct State {
  CheckpointId id;
  StateKind kind;
};

struct PartFile {
  std::size_t state = 0;  ///< Among those of the survey.
  Rank part = 0;
  SearchedFolder folder;
  Path name = {};  ///< Within that folder.
  Path path = {};
  PartHeader header = {};
  std::optional<Step> anchor = {};
  Chain chain = {};
  std::uint64_t sources = 0;
  std::uint64_t own_sources = 0;  ///< Those that this process has now.
  std::optional<Rank> heir = {};  ///< The process that now has most of them, if one has.
};

void add_to_list(Bytes& list, std::size_t state, Rank part, bool of_origin, const Path& name) {
  ByteWriter output(list);
  output.varint(state);
  output.put(part);
  output.varint(of_origin ? 1 : 0);
  output.array(name.native());
}

std::map<Rank, Bytes> list_for_examiners(const Context& context, const SearchPath& folders,
                                         std::span<const State> states) {
  struct Listing {
    std::size_t state;
    const SearchedFolder* folder;
    Path name;
    std::vector<PartName> parts = {};
  };
  std::vector<Listing> listings;
  for (std::size_t state = 0; state < states.size(); ++state) {
    const auto& [id, kind] = states[state];
    for (const SearchedFolder& folder : folders) {
      if (folder.of_origin && id.step > context.origin_step()) continue;
      for (const Path& place : folder.states(context, kind))
        listings.push_back({state, &folder, place / id.name()});
    }
  }
  for_each_folder(context, listings.size(), [&](std::size_t nth) {
    Listing& listing = listings[nth];
    const Path path = listing.folder->path(context) / listing.name;
    listing.parts = parse_all<PartName>(list_unless_broken(context.disk, path));
    // Someone may have copied the files here.
    if (!listing.parts.empty() && !listing.folder->of_origin) context.disk.sync_folder(path);
  });
  std::map<Rank, Bytes> lists;
  for (const auto& [state, folder, name, parts] : listings) {
    for (const PartName& file : parts) {
      if (file.part >= states[state].id.parts) continue;
      add_to_list(lists[examiner_of(folder->readers, file.part)], state, file.part, folder->of_origin,
                  name / file.name());
    }
  }
  return lists;
}

/// Collective. Gives each process the files that are listed for it.
std::vector<PartFile> deal_files(const Context& context, std::map<Rank, Bytes> by_rank) {
  std::vector<Parcel> lists;
  lists.reserve(by_rank.size());
  for (auto& list : by_rank) lists.push_back({list.first, std::move(list.second)});
  std::vector<PartFile> files;
  for (const Parcel& parcel : context.communicator.all_to_all(context.channel, std::move(lists))) {
    for (ByteReader input(parcel.bytes); !input.empty();) {
      PartFile file{input.varint(), input.get<Rank>(), {input.varint() != 0}};
      file.name = input.text();
      file.path = file.folder.path(context) / file.name;
      files.push_back(std::move(file));
    }
  }
  return files;
}

std::optional<Rank> owner_of_most(const Placement& placement, std::span<const ItemEntry> entries) {
  std::map<Rank, std::size_t> counts;
  for (const ItemEntry& entry : entries) {
    if (const Rank owner = placement.rank_of(entry.id); 2 * ++counts[owner] > entries.size()) return owner;
  }
  return {};
}

/// False for a file of some other run that has taken the origin's place.
bool read_header(const Context& context, const CheckpointId& id, PartFile& file) {
  const PartReader part(context.disk, file.path);
  file.header = part.header();
  file.anchor = part.anchor();
  file.chain = part.chain();
  if (file.header.checkpoint != id || file.header.part != file.part) {
    throw Damage(file.path, "it holds another part than its name says");
  }
  if (!file.folder.of_origin) require_own_run(context.run(), part.run(), file.path);
  const bool fits = file.header.model == file.folder.model(context) &&
                    (context.sources_grow ? file.header.sources >= context.placement.sources()
                                          : file.header.sources == context.placement.sources());
  if (!fits && !file.folder.of_origin) refuse_other_model(file.path);
  const auto is_own = [&](const ItemEntry& entry) {
    return context.placement.rank_of(entry.id) == context.rank();
  };
  file.sources = part.index().size();
  file.own_sources = fits ? std::ranges::count_if(part.index(), is_own) : 0;
  if (fits && 2 * file.own_sources <= file.sources)
    file.heir = owner_of_most(context.placement, part.index());
  return fits;
}

bool verify(const Context& context, const PartFile& file) {
  file.folder.of_origin ? PartReader(context.disk, file.path).verify()
                        : verify_and_sync(context.disk, file.path);
  return true;
}

template <class Check>
void keep_passing(std::vector<PartFile>& files, RunObserver& observer, const Check& check) {
  std::vector<PartFile> passed;
  for (PartFile& file : files) {
    try {
      if (check(file)) passed.push_back(file);
    } catch (const Damage& damage) {
      observer.on_notice(damage.what());
    }
  }
  files = std::move(passed);
}

Holding holding_of(const Context& context, const PartFile& file) {
  const bool at_hand = !file.folder.of_origin && file.part == context.rank() &&
                       file.header.checkpoint.parts == context.communicator.size() &&
                       file.header.placement == context.placement.with_sources(file.header.sources).digest();
  SiteSet sites;
  if (!file.folder.of_origin) sites.add(context.site());
  return {.supplier = at_hand ? 0 : 1 + context.rank(),
          .must_send = at_hand || 2 * file.own_sources > file.sources ? 0U : 1U,
          .sites = sites,
          .own_files = file.folder.of_origin ? 0U : 1U,
          .tail_after = file.header.tail_after,
          .first_logged = file.anchor ? *file.anchor + 1 : 0,
          .links = static_cast<std::uint32_t>(file.chain.links.size())};
}

/// Collective. The `holdings` are those of all processes, and the `files` this one's.
PartSurvey sum_up(const Context& context, std::span<Holding> holdings, std::span<const PartFile> files) {
  PartSurvey survey;
  if (context.sources_grow) {
    const std::uint64_t own = files.empty() ? context.placement.sources() : files[0].header.sources;
    survey.grown_sources = all_reduce(context.communicator, context.channel, {own}, Reduction::max)[0];
  }
  survey.at_hand = survey.is_safe = survey.is_twice_and_apart = survey.has_all_copies = true;
  survey.can_come_home = std::ranges::count(holdings, 0U, &Holding::supplier) > 0;
  for (Rank part = 0; part < holdings.size(); ++part) {
    const Holding& holding = holdings[part];
    if (holding.supplier == Holding::none) survey.missing.push_back(part);
    survey.needs_record_through = std::max(survey.needs_record_through, holding.tail_after);
    const bool safe = context.sites.count() == 1 ? holding.own_files > 0 : holding.sites.all().size() > 1;
    if (holding.first_logged > 0) survey.anchor = holding.first_logged - 1;
    survey.at_hand = survey.at_hand && holding.supplier == 0;
    survey.is_safe = survey.is_safe && safe;
    survey.is_twice_and_apart =
        survey.is_twice_and_apart && holding.own_files > 1 && context.ring.are_apart(holding.sites.all());
    survey.has_all_copies = survey.has_all_copies && survey.is_twice_and_apart &&
                            (holding.links > 0 || context.ring.are_enough(holding.sites.all()));
    survey.has_foreign_suppliers = survey.has_foreign_suppliers || holding.must_send != 0;
    const Rank supplier = holding.supplier == 0 ? part : holding.supplier - 1;
    if (context.sites.count() > 1) survey.places.push_back({holding.sites, supplier});
    if (!safe || holding.own_files < 2) survey.lone.push_back({part, supplier});
    survey.can_come_home =
        survey.can_come_home && (holding.supplier == 0 || (holding.sites.all().size() == 1 &&
                                                           !holding.sites.contains(context.sites.of(part))));
  }
  if (std::ranges::max(holdings, {}, &Holding::links).links > 0) {
    survey.chain = Chain::from_bytes(any_of_all(
        context.communicator, files.empty() ? Bytes() : files[0].chain.to_bytes(), context.channel));
  }
  survey.in_place = survey.at_hand && (context.sites.count() == 1 || survey.has_all_copies);
  for (const PartFile& file : files) {
    std::uint32_t& supplier = holdings[file.part].supplier;
    if (supplier != holding_of(context, file).supplier) continue;
    survey.supplied.push_back(file.path);
    survey.own_sources += file.own_sources;
    if (supplier == 0) survey.own = file.path;
    supplier = Holding::none;  // this process may have several files of the part
  }
  return survey;
}

/// Collective. One survey for each state, whose files must stand together.
std::vector<PartSurvey> tally(const Context& context, std::span<const State> states,
                              std::span<const PartFile> files) {
  std::vector<std::size_t> starts{0};
  for (const State& state : states) starts.push_back(starts.back() + state.id.parts);
  std::vector<Holding> holdings(starts.back());
  for (const PartFile& file : files)
    holdings[starts[file.state] + file.part].merge(holding_of(context, file));
  holdings = merge_over_processes(context, holdings);

  std::vector<PartSurvey> surveys;
  for (std::size_t state = 0; state < states.size(); ++state) {
    const auto count = static_cast<std::size_t>(std::ranges::count(files, state, &PartFile::state));
    surveys.push_back(sum_up(context, std::span(holdings).subspan(starts[state], states[state].id.parts),
                             files.first(count)));
    files = files.subspan(count);
  }
  return surveys;
}

/// Collective. Sets `files` to those of the states that this process has read the header of. One process of
/// each site lists the files, and shares them out by their numbers. Ranks move up in an eviction, so a file
/// then goes on to the process of its site that has its sources.
std::vector<PartSurvey> read_headers(const Context& context, const SearchPath& folders,
                                     std::span<const State> states, const std::set<Path>& distrusted,
                                     RunObserver& observer, std::vector<PartFile>& files) {
  const auto take = [&](std::map<Rank, Bytes> lists) {
    std::vector<PartFile> dealt = deal_files(context, std::move(lists));
    keep_passing(dealt, observer, [&](PartFile& file) {
      return !distrusted.contains(file.path) && read_header(context, states[file.state].id, file);
    });
    std::ranges::move(dealt, std::back_inserter(files));
    std::ranges::stable_sort(files, {}, &PartFile::state);
    return tally(context, states, files);
  };
  std::vector<PartSurvey> surveys = take(list_for_examiners(context, folders, states));
  if (context.sites.count() == context.communicator.size()) return surveys;
  std::vector<bool> is_passed_on;
  for (std::size_t state = 0; state < states.size(); ++state) {
    const bool is_of_use = surveys[state].missing.empty() || states[state].kind == StateKind::base;
    is_passed_on.push_back(is_of_use && surveys[state].has_foreign_suppliers);
  }
  if (std::count(is_passed_on.begin(), is_passed_on.end(), true) == 0) return surveys;
  std::map<Rank, Bytes> passed_on;
  std::erase_if(files, [&](const PartFile& file) {
    if (!is_passed_on[file.state] || !file.heir || file.folder.of_origin ||
        context.sites.of(*file.heir) != context.site())
      return false;
    add_to_list(passed_on[*file.heir], file.state, file.part, false, file.name);
    return true;
  });
  return take(std::move(passed_on));
}

std::vector<PartSurvey> survey_headers_of(const Context& context, const SearchPath& folders,
                                          std::span<const State> states, RunObserver& observer) {
  std::vector<PartFile> files;
  std::vector<PartSurvey> surveys = read_headers(context, folders, states, {}, observer, files);
  for (const PartFile& file : files) surveys[file.state].unchecked.push_back(file.path);
  return surveys;
}

}  // namespace

std::vector<Holders> PartSurvey::holders() const {
  std::vector<Holders> pairs;
  pairs.reserve(places.size());
  for (const PartPlace& place : places)
    pairs.push_back({place.sites.all().front(), place.sites.all().back()});
  return pairs;
}

Rank examiner_of(std::span<const Rank> ranks, Rank part) {
  return std::ranges::binary_search(ranks, part) ? part : ranks[part % ranks.size()];
}

std::vector<CheckpointId> list_checkpoints(const Context& context, const SearchPath& folders,
                                           StateKind kind) {
  std::vector<CheckpointId> ids;
  for (const SearchedFolder& folder : folders) {
    for (const Path& place : folder.states(context, kind)) {
      const Path states = folder.path(context) / place;
      // What is not among the checkpoints gets removed, while the run can do without a base or a copy.
      const bool is_needed = states == checkpoints_in(folder.path(context));
      const std::vector<std::string> names =
          is_needed ? context.disk.list(states) : list_unless_broken(context.disk, states);
      for (const auto& id : parse_all<CheckpointId>(names)) {
        if (folder.of_origin ? id.step <= context.origin_step() : id.epoch < context.epoch) ids.push_back(id);
      }
    }
  }
  sort_newest_first(ids);
  if (context.leads() && kind == StateKind::checkpoint)
    context.disk.sync_folder(checkpoints_in(context.folder));
  return reduce_lists(context.communicator, context.channel, ids, [](auto& total, const auto& other) {
    total.insert(total.end(), other.begin(), other.end());
    sort_newest_first(total);
  });
}

PartSurvey survey_parts(const Context& context, const SearchPath& folders, const CheckpointId& id,
                        const std::set<Path>& distrusted, RunObserver& observer, StateKind kind) {
  std::vector<PartFile> files;
  // Headers first: a crash often leaves the newest checkpoint incomplete, and reading it all takes seconds.
  const std::array state{State{id, kind}};
  PartSurvey survey = read_headers(context, folders, state, distrusted, observer, files).front();
  if (!survey.missing.empty()) return survey;
  const std::size_t before = files.size();
  keep_passing(files, observer, [&](const PartFile& file) { return verify(context, file); });
  if (holds_anywhere(context.communicator, context.channel, files.size() < before))
    survey = tally(context, state, files).front();
  return survey;
}

PartSurvey survey_headers(const Context& context, const SearchPath& folders, const CheckpointId& id,
                          StateKind kind, RunObserver& observer) {
  return survey_headers_of(context, folders, std::array{State{id, kind}}, observer).front();
}

std::vector<PartSurvey> survey_headers(const Context& context, const SearchPath& folders,
                                       std::span<const Link> links, RunObserver& observer) {
  if (links.empty()) return {};
  std::vector<State> states;
  for (const Link& link : links) states.push_back({link.id, link.kind()});
  return survey_headers_of(context, folders, states, observer);
}

void verify_and_sync(Disk& disk, const Path& part) {
  const PartReader reader(disk, part);
  reader.verify();
  reader.file().sync();
}

Ancestry ancestry_of(const Context& context, const SearchPath& folders, const CheckpointId& id) {
  RunObserver unheard;
  const PartSurvey survey = survey_headers(context, folders, id, StateKind::checkpoint, unheard);
  if (survey.missing.size() == id.parts) return {{0, id.step - 1}};
  if (!survey.anchor) return {{id.step + 1, id.step}};
  return {{survey.chain.empty() ? *survey.anchor : survey.chain.links[0].id.step, *survey.anchor},
          survey.chain};
}

}  // namespace spikemux::checkpoint

// Judges an earlier release's folder, and turns one of formats 1 to 4 into today's form. Nothing outside this
// folder knows the earlier releases.
//
// A conversion only adds files to the model's copy, under names that no earlier release used. The folder
// stays that release's until run.json is replaced, which a run does once it has passed all its checks.
// docs/upgrading/earlier-releases.md has the rules.
#pragma once

#include "launch/folder/files/manifest.hpp"
#include "launch/folder/files/take_back.hpp"
#include "simulator/model/document/model_file.hpp"

namespace spikemux::conversion {

inline bool began_before_0_8(const launch::Manifest& manifest) { return manifest.salt < 80; }

/// Adds to the keys that all formats have what an earlier `text` implies without the model's files.
launch::Manifest earlier_manifest(launch::Manifest common, std::string_view text);
/// That text again, with the manifest's revision and options.
std::string text_of_earlier(const launch::Manifest& manifest);

/// The manifest in today's form, but for its files: it only reads `folder`. Throws InputError if the model's
/// copy is damaged.
launch::Manifest judged(const Path& folder, launch::Manifest manifest);
/// The same, with the model's files from another `copy` than the folder's.
launch::Manifest judged(const Path& folder, const Path& copy, launch::Manifest manifest);

/// One value of it, for a branch. That takes less work and fewer intact files.
Step recordings_unknown_until(const Path& folder, const launch::Manifest& manifest);

/// For a reader: judged(), and the model, whose edges are read from the earlier release's text.
std::pair<launch::Manifest, sim::Model> read_in_memory(const Path& folder, launch::Manifest manifest,
                                                       sim::ModelOverrides overrides);

/// For a branch. Returns the manifest and a whole copy of the model in today's form. That is the folder's own
/// if it needs no further file, and else the folder that `make_scratch` returns.
std::pair<launch::Manifest, Path> convert_into(const std::function<Path()>& make_scratch, const Path& folder,
                                               const launch::Manifest& manifest);

/// Throws InputError if a file of the user's has a name that the folder's release left free, and a run now
/// needs.
void refuse_files_in_the_way(const Path& folder);

/// Under the folder's lock: adds today's files to the model's copy, unless another `member` of the command
/// has. Returns the manifest that lists them. Throws InputError for a doubtful run, unless that
/// `is_accepted`.
launch::Manifest convert_in_place(const Path& folder, const launch::Manifest& manifest, Rank member,
                                  bool is_accepted);

/// Before run.json is replaced: keeps it under another name, if it is an earlier release's.
void keep_earlier_manifest(const Path& folder, launch::EarlierFiles& changed);

/// After a refusal: removes what convert_in_place() has added, unless run.json lists it.
void take_back(const Path& folder);

}  // namespace spikemux::conversion

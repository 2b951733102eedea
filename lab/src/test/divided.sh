#!/usr/bin/env bash
# divided.sh FOLDER prepare ACCOUNTS K | FOLDER next      The divided bank's trials, on 32 cores.
set -u
work=$1 root=$(cd "$(dirname "$0")/../../.." && pwd)
jdk=$("$root/bin/crosscut" --java-home)/bin
j() { # cores heap class arguments
  taskset -c "$1" "$jdk/java" "@$root/node/src/main/resources/org/crosscut/node/engine.options" -XX:ThreadPriorityPolicy=0 "-Xmx$2" ${J:-} \
    -cp "$work/classes:$work/lib/*" "org.crosscut.lab.divided.$3" "${@:4}" 2>&1 | grep -vi warning
}
team() { # name first-core ranks options [threads of the last]
  local rank port=$((21000 + RANDOM % 900 * 8))
  for ((rank = 0; rank < $3; rank++)); do
    local first=$(($2 + 4 * rank)) cores=4
    ((rank < $3 - 1)) || cores=${5:-4}
    J="$4" j "$first-$((first + cores - 1))" 6g Ranges "$work" "$rank" "$3" "$port" 2 >"$work/out-$2-$rank" &
  done
  wait
  { echo "$1"; head -c 900 "$work/out-$2-0"; for ((rank = 1; rank < $3; rank++)); do head -1 "$work/out-$2-$rank" | cut -d'|' -f1; done; } >"$work/team-$2"
}
if [[ $2 == prepare ]]; then
  [[ ! -d $work ]] || exit 0
  mkdir -p "$work" && cd "$root" && bin/crosscut --version && cp -r "$(dirname "$(find target -name 'fastutil*.jar' | head -1)")" "$work/lib" || exit 1
  t=lab/src/test/java/org/crosscut
  "$jdk/javac" -nowarn -proc:none -cp "$work/lib/*" -d "$work/classes" $t/lab/divided/*.java $t/bank/round/*.java $t/bank/round/upload/*.java || exit 1
  "$jdk/keytool" -genkeypair -keyalg EC -alias a -dname CN=prototype -storepass prototype -keystore "$work/keys.p12"
  echo "$4" >"$work/k" && echo 0 >"$work/turn"
  { J='-XX:MaxNewSize=8g -Xms16g -XX:ParallelGCThreads=24' j 0-31 40g Rig load "$work" "$3" "$4" 0.1111 | tail -1
    J='-XX:MaxNewSize=4g -XX:ParallelGCThreads=24' j 0-31 70g Rig record "$work" "$4" | cut -c1-500
    j 0-31 20g Rig dump "$work" "$4" 1 && j 0-31 20g Standing prepare "$work"; date; } >"$work/prepared"
  rm -rf "$work"/work* "$work"/ledger[1-8]
  test -f "$work/tail" || { cat "$work/prepared"; exit 1; }
  exit
fi
turn=$(cat "$work/turn") k=$(cat "$work/k") && echo $((turn + 1)) >"$work/turn" && rm -f "$work"/team-*
three=-Dranges=.333,.667 tunnel=-DnsAByte=8
twelve="-Ddistricts=12 $tunnel"
hard() { # name cores options
  local w=$work/$1; mkdir -p "$w"
  { echo "$1"; J="$3 -XX:MaxNewSize=2g -Xms4g" j "$2" 12g Rig load "$w" 18000000 200 0.1111 >/dev/null
    J=-Dshort=true j "$2" 24g Rig record "$w" 200 >/dev/null; j "$2" 8g Rig dump "$w" 200 1 | tail -1; j "$2" 8g Standing prepare "$w" >/dev/null
    J='-Dbrief=true -Dthen=2,6,12' j "$2" 8g Ranges "$w" 0 1 0 1 | cut -c1-200; } >"$work/team-$1"
}
case $turn in
  0) team one 0 1 '' & team 'one, 12' 8 1 -Ddistricts=12 & team 'two, whole, tunnel' 16 2 "-Dranges=.5 $tunnel" &
     J='-Dbrief=true -Ddistricts=2 -Dthen=6,24' j 24-31 8g Ranges "$work" 0 1 0 1 >"$work/team-z" & wait ;;
  1) team 'two, 12, tunnel' 0 2 "-Dranges=.5 $twelve -Dsites=true" & team 'three, 12, tunnel' 16 3 "-Dranges=.33333333,.66666667 $twelve" & wait ;;
  2) team 'two, 12' 0 2 '-Dranges=.5 -Ddistricts=12' & team '4+4+2 cores, 12, tunnel' 16 3 "-Dranges=.41666667,.83333333 $twelve" 2 & wait ;;
  3) team 'six, 12, tunnel' 0 6 "-Dranges=.16666667,.33333333,.5,.66666667,.83333333 $twelve" & team 'two, 12, tunnel' 24 2 "-Dranges=.5 $twelve" & wait ;;
  4) j 0-3 8g Rig flows "$work" "$k" 4 >"$work/team-f" ;;
  5) hard weak 0-15 -Dmixing=0.5 & hard crossing 16-31 -DfreeChoice=0.85 & wait ;;
esac
cat "$work"/team-*
